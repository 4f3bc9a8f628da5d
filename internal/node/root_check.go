package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const rootReadTimeout = 30 * time.Second

// RootCheckConfig is the part of Config that decides which roots a voter signs.
type RootCheckConfig struct {
	RollupURLs []string           `toml:"rollup_urls,omitempty" comment:"This host's rollup node. The voter signs only roots that it has computed, or a majority of several."`
	Signers    []protocol.Address `toml:"signers,omitempty" comment:"Key addresses of the voters. Their certificate replaces the check of epochs that the rollup node lacks."`
	// UnsafeSkipRootCheck serves benchmarks without a rollup, and the attacker of a fault run. One voter with it counts
	// as a faulty host. See journal/bugs/KD20.md.
	UnsafeSkipRootCheck bool `toml:"unsafe_skip_root_check,omitempty" comment:"For tests only. The voter signs every resolved root, also a wrong one."`
}

func (c *RootCheckConfig) validateRootCheck() (err error) {
	if len(c.RollupURLs) > 0 {
		err = errors.Join(
			config.CheckURLs("rollup_urls", c.RollupURLs...),
			config.CheckRequired("signers", len(c.Signers)),
		)
	}
	return err
}

func (c *Config) newCheckOptions(
	domain *protocol.Domain, nodes *opstack.Client, logger *slog.Logger,
) certify.CheckOptions {
	options := certify.CheckOptions{
		Signers: c.Signers, Path: filepath.Join(string(c.DataDir), certify.ConfirmedRootName), Logger: logger,
	}
	// An upgrade writes the first file, and a restore the second.
	for _, directory := range []string{filepath.Dir(string(c.Genesis)), string(c.DataDir)} {
		history, err := config.LoadTrustedHistory(directory, domain.GenesisHash)
		if err != nil {
			logger.Error("ignoring the trusted history", "error", err)
		}
		options.TrustedRoots = append(options.TrustedRoots, history.SelectRoots(domain, c.Signers)...)
	}
	options.ReadRoot = func(ctx context.Context, epoch protocol.Uint64) (certify.ComputedRoot, error) {
		ctx, cancel := context.WithTimeout(ctx, rootReadTimeout)
		defer cancel()
		query := func(ctx context.Context, node *opstack.Node) (certify.ComputedRoot, error) {
			return readComputedRoot(ctx, domain, node, epoch)
		}
		return opstack.QueryMajority(ctx, nodes, query)
	}
	options.ReadSnapshotRoot = func(ctx context.Context) (protocol.Root, error) {
		query := func(ctx context.Context, node *opstack.Node) (opstack.SnapshotRoot, error) {
			return node.GetSnapshotRoot(ctx)
		}
		snapshot, err := opstack.QueryMajority(ctx, nodes, query)
		if err != nil || snapshot.GenesisHash != domain.GenesisHash {
			return protocol.Root{}, err
		}
		return protocol.Root{Epoch: snapshot.Epoch, Root: snapshot.Root, ClaimID: snapshot.ClaimID}, nil
	}
	return options
}

// readComputedRoot accepts a parent that the node has copied, because it has executed the epoch from that state.
func readComputedRoot(
	ctx context.Context, domain *protocol.Domain, node *opstack.Node, epoch protocol.Uint64,
) (computed certify.ComputedRoot, err error) {
	computed.ParentRoot = domain.GenesisRoot
	computed.Root, err = node.GetExecutedRoot(ctx, epoch)
	if err == nil && epoch > 1 {
		computed.ParentRoot, err = node.GetEpochRoot(ctx, epoch-1)
	}
	return computed, err
}
