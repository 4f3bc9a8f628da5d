package executor

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"arbiter/client"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	// workerRevocationInterval keeps 1,000 workers at 17 connections to the replicas a second.
	workerRevocationInterval = time.Minute
	// firstRevocationDelay spreads the first reads of workers that start together.
	firstRevocationDelay = 10 * time.Second
)

// workerRevocations keeps a stolen executor from occupying a worker's slots once its certificate is revoked.
type workerRevocations struct {
	*connect.Revocations
	endpoints   connect.Endpoints
	genesisHash protocol.Hash
	runtime     *service.Runtime
}

func newWorkerRevocations(
	settings *WorkerConfig, domain *protocol.Domain, runtime *service.Runtime,
) *workerRevocations {
	file := statefile.File[connect.RevokedSerials]{
		FS: runtime.FS, Path: filepath.Join(string(settings.DataDir), "revocations.json"),
		OnDamage: statefile.RecoverFromPeers, Logger: runtime.Logger,
	}
	saved, _ := file.LoadValue() // The replicas have the list.
	return &workerRevocations{
		Revocations: connect.NewRevocations(saved, file.SaveValue),
		endpoints:   settings.Endpoints, genesisHash: domain.GenesisHash, runtime: runtime,
	}
}

func (r *workerRevocations) run(ctx context.Context) {
	if len(r.endpoints.ArbiterURLs) == 0 {
		r.runtime.Logger.Warn("arbiter_urls is empty, so revoked certificates are not followed")
		return
	}
	for delay := rand.N(firstRevocationDelay); service.Sleep(ctx, delay); delay = workerRevocationInterval {
		if err := r.refreshSerials(ctx); err != nil && ctx.Err() == nil {
			r.runtime.Logger.Warn("reading the revoked certificates failed", "error", err)
		}
	}
}

// refreshSerials keeps no connection. It starts at a random replica, so a faulty one cannot hide a revocation for long.
func (r *workerRevocations) refreshSerials(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*currentRulesTimeout)
	defer cancel()
	endpoints, urls := r.endpoints, r.endpoints.ArbiterURLs
	first := rand.IntN(len(urls))
	endpoints.ArbiterURLs = slices.Concat(urls[first:], urls[:first])
	arbiter, err := endpoints.NewClient(client.Options{GenesisHash: r.genesisHash})
	if err != nil {
		return err
	}
	defer arbiter.Close()
	rules, err := connect.ReadCurrentRules(ctx, arbiter)
	if err != nil {
		return err
	}
	return r.AddReport(ctx, connect.ListReplicas(arbiter, endpoints.ArbiterURLs), rules.RevokedCertificates)
}
