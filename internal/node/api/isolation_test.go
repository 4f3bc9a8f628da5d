package api_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/platform/metricstest"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func depositBonds(t *testing.T, chain *nodetest.Chain, count int) {
	var deposits []*protocol.Submission
	for range count {
		deposits = append(deposits, chain.SignBond(protocol.Address(nodetest.GenerateHash().Bytes())))
	}
	chain.Submit(t, deposits...)
}

// At 1 Mbit/s the public share has room for 15 handshakes a second.
func TestBondedAgentConnectsAndSettlesWhilePublicHandshakesWait(t *testing.T) {
	const floodCount = 1000
	chain := nodetest.StartChain(t)
	registry := prometheus.NewRegistry()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	trust := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	url := nodetest.ServeMeteredAPI(t, api.Options{
		Replica: chain.Replica, TLS: certificateSource.TLS, BandwidthMbps: 1, Registerer: registry,
	})
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	var finishedCount atomic.Int32
	for range floodCount {
		flood.Go(func() {
			dialer := tls.Dialer{NetDialer: new(net.Dialer), Config: trust}
			if conn, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "https://")); err == nil {
				finishedCount.Add(1)
				_ = conn.Close()
			}
		})
	}
	require.Eventually(t, func() bool {
		return metricstest.SumValues(t, registry, "arbiter_api_connections") > floodCount/2
	}, time.Minute, 10*time.Millisecond)

	chain.Client = nodetest.OpenClient(t, client.Options{
		Endpoints: []string{url}, TLS: trust, Identity: chain.Prover, GenesisHash: chain.Domain.GenesisHash,
	})
	require.NoError(t, chain.Client.Connect(t.Context()))
	require.Greater(t, getWorkSeconds(t, registry, "bonded"), 0.0006, "the handshake ran in the agent's class")
	chain.ResolveEpochs(t, 1)
	root, err := chain.Client.GetLatestRoot(t.Context())
	require.NoError(t, err)
	require.Equal(t, chain.Head.ID, root.ClaimID)
	require.Less(t, int(finishedCount.Load()), floodCount)
}

func getWorkSeconds(t *testing.T, registry *prometheus.Registry, class string) float64 {
	return metricstest.ReadValues(t, registry, "arbiter_admission_work_seconds_total")[class]
}

// gatedReplica blocks reads of the history while its gate is locked.
type gatedReplica struct {
	api.Replica
	gate sync.RWMutex
}

func (r *gatedReplica) ReadArchive(query func(tournament.Archive)) error {
	r.gate.RLock()
	defer r.gate.RUnlock()
	return r.Replica.ReadArchive(query)
}

func TestWaitingPagesDelayNoSettlementAndAreCutShort(t *testing.T) {
	const readerCount = 200
	chain := nodetest.StartChain(t)
	depositBonds(t, chain, 199)
	gated := &gatedReplica{Replica: chain.Replica}
	url := nodetest.ServeAPI(t, api.Options{Replica: gated})
	request := formatRequest("arbiter_getDeposits")
	require.JSONEq(t, `[200,null]`, postMessage(t, url, request).Get("result.[items.#,next]").Raw)
	require.Equal(t, "0x0", postMessage(t, url, formatRequest("arbiter_getRoot", "latest")).Get("result.epoch").Str)

	gated.gate.Lock()
	openGate := sync.OnceFunc(gated.gate.Unlock)
	defer openGate()
	var readers []rawSocket
	for range readerCount {
		readers = append(readers, dialSocket(t, url))
	}
	agent := nodetest.OpenClient(t, client.Options{Endpoints: []string{url}, Identity: chain.Prover})
	require.NoError(t, agent.Connect(t.Context()))
	for _, reader := range readers {
		reader.sendText(request)
		require.True(t, reader.exchangeText(formatRequest("arbiter_getLedger")).Get("result.held").Exists())
	}
	chain.Submit(t, chain.SignSeal(1))
	_, err := agent.Submit(t.Context(), chain.SignProposal(chain.Prover, chain.ComputeChild(chain.Head), 0))
	require.NoError(t, err)
	claims, err := agent.GetChildClaims(t.Context(), chain.Head.ID, 0, 0)
	require.NoError(t, err)
	require.Len(t, claims.Items, 1)
	require.Equal(t, "0x0", postMessage(t, url, formatRequest("arbiter_getRoot", "latest")).Get("result.epoch").Str)

	openGate()
	var pages []string
	for _, reader := range readers {
		pages = append(pages, reader.readJSON().Get("result.[items.#,next]").Raw)
	}
	require.Contains(t, pages, `[16,"0x11"]`)
}

func TestProxiedOutputIsLimited(t *testing.T) {
	const fileBytes = 250_000
	dashboard := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, fileBytes))
	})
	url := nodetest.ServeAPI(
		t,
		api.Options{Replica: nodetest.StartChain(t).Replica, Dashboard: dashboard, BandwidthMbps: 8},
	)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	start := time.Now()
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Write(new(strings.Builder)))
	require.NoError(t, response.Body.Close())
	require.Greater(t, time.Since(start), 400*time.Millisecond, "the public half of 8 Mbit/s is 500 KB/s")
}

// rebuiltReplica serves the history of another replica once its generation has risen.
type rebuiltReplica struct {
	api.Replica
	replacement api.Replica
	generation  atomic.Uint64
}

func (r *rebuiltReplica) GetStateGeneration() uint64 { return r.generation.Load() }

func (r *rebuiltReplica) ReadArchive(query func(tournament.Archive)) error {
	if r.generation.Load() > 0 {
		return r.replacement.ReadArchive(query)
	}
	return r.Replica.ReadArchive(query)
}

func TestEventsOfADiscardedStateAreNeverServedAgain(t *testing.T) {
	diverged := nodetest.StartChain(t)
	correct := nodetest.StartChain(t)
	rebuilt := &rebuiltReplica{Replica: diverged.Replica, replacement: correct.Replica}
	socket := dialSocket(t, nodetest.ServeAPI(t, api.Options{Replica: rebuilt}))
	requireFirstEvent := func(chain *nodetest.Chain) {
		socket.exchangeText(
			formatRequest("arbiter_subscribe", "events", "0x1", protocol.StreamOptions{HeartbeatMs: 50}),
		)
		account := socket.readJSON().Get("params.result.items.0.account").Str
		require.Equal(t, strings.ToLower(chain.Prover.Address().Hex()), account)
	}
	requireFirstEvent(diverged)
	rebuilt.generation.Add(1)
	notification := socket.readJSON().Get("params")
	for notification.Get("result").Exists() {
		notification = socket.readJSON().Get("params")
	}
	require.Equal(t, protocol.ReasonRecovering, getReason(notification))
	requireFirstEvent(correct)
}

// resignedReplica has one more signer once hasNewSigner is set.
type resignedReplica struct {
	api.Replica
	hasNewSigner atomic.Bool
}

func (r *resignedReplica) GetSigners() []protocol.Address {
	if r.hasNewSigner.Load() {
		return append(slices.Clone(r.Replica.GetSigners()), protocol.Address{1})
	}
	return r.Replica.GetSigners()
}

func (r *resignedReplica) Certify(ctx context.Context, roots []protocol.Root) error {
	err := r.Replica.Certify(ctx, roots)
	for index := 0; index < len(roots) && r.hasNewSigner.Load(); index++ {
		roots[index].Signatures = append(slices.Clone(roots[index].Signatures), protocol.Signature{})
	}
	return err
}

func TestCertificatesOfOldAndNewRootsFollowTheSigners(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 260)
	resigned := &resignedReplica{Replica: chain.Replica}
	url := nodetest.ServeAPI(t, api.Options{Replica: resigned})
	batch := formatBatch(formatRequest("arbiter_getRoot", "0x1"), formatRequest("arbiter_getRoot", "latest"))
	require.JSONEq(t, "[1,1]", postMessage(t, url, batch).Get("#.result.signatures.#").Raw)
	resigned.hasNewSigner.Store(true)
	depositBonds(t, chain, 1) // A real change of the signers is a log entry too.
	require.JSONEq(t, "[2,2]", postMessage(t, url, batch).Get("#.result.signatures.#").Raw)
}

func TestEveryMethodAndSubmissionKindIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/api.md")
	require.NoError(t, err)
	var names []string
	for _, method := range api.ListMethods() {
		names = append(names, strings.TrimPrefix(method.Name, "arbiter_"))
	}
	for _, kind := range protocol.ListKinds() {
		names = append(names, string(kind))
	}
	isDocumented := func(name string) bool {
		return strings.Contains(string(manual), "`"+name+"(") || strings.Contains(string(manual), "`"+name+"`")
	}
	require.Empty(t, slices.DeleteFunc(names, isDocumented))
}
