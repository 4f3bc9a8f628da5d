package backup_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/protocol"
)

const replicaName = "node-1"

// host is a running one-member cluster.
type host struct {
	*client.Client
	admin   replica.Admin
	replica *replica.Replica
	stop    func()
}

func startHost(t *testing.T, domain *protocol.Domain, dataDir string) *host {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	identity, operator := pkitest.IssueIdentity(
		t,
		authority,
		replicaName,
		pki.RoleReplica,
	), pkitest.IssueIdentity(
		t,
		authority,
		"operator",
		pki.RoleOperator,
	)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	member, err := replica.New(replica.Options{
		Name: replicaName, Domain: domain, DataDir: dataDir, FS: vfs.Default, Signer: backuptest.ReplicaSigner,
		ServerTLS:       identity.NewServerConfig(pki.RoleReplica, pki.RoleOperator),
		ClientTLS:       func(name string) *tls.Config { return identity.NewClientConfig(pki.RoleReplica, name) },
		ElectionTimeout: replica.DefaultElectionTimeout, Retention: storage.DefaultRetention,
		Logger: slog.New(slog.DiscardHandler), RootCheck: certify.CheckOptions{IsDisabled: true},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- member.Run(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	require.Eventually(t, func() bool { return member.CheckReady() == nil }, time.Minute, 2*time.Millisecond,
		"the replica is not ready")
	return &host{
		Client: nodetest.OpenClient(
			t,
			client.Options{Endpoints: []string{nodetest.ServeAPI(t, api.Options{Replica: member})}},
		),
		admin: replica.Admin{
			Addresses: []string{listener.Addr().String()},
			TLS:       operator.NewClientConfig(pki.RoleReplica, ""),
		},
		replica: member, stop: stop,
	}
}

func (h *host) submitAll(t *testing.T, submissions ...*protocol.Submission) {
	for _, submission := range submissions {
		_, err := h.Submit(t.Context(), submission)
		require.NoError(t, err)
	}
}

// answers is everything that the public API says about the replicated state.
type answers struct {
	Record   protocol.BridgeRecord
	Evidence []*protocol.Evidence
	Results  []protocol.Result
	Claims   []protocol.Claim
	Accounts []protocol.Account
	Events   []protocol.Event
}

func collectItems[T any](t *testing.T, getPage client.PageFunc[T]) []T {
	items, err := client.CollectItems(t.Context(), getPage, 0)
	require.NoError(t, err)
	return items
}

func (h *host) readAnswers(t *testing.T) answers {
	roots := collectItems(t, h.GetRoots)
	a := answers{
		Record: protocol.BridgeRecord{
			GenesisHash: roots[0].ClaimID, Roots: roots[1:], Deposits: collectItems(t, h.GetDeposits),
			Payouts: collectItems(t, h.GetPayouts),
		},
		Results: collectItems(t, h.GetSubmissions), Claims: collectItems(t, h.GetClaims),
		Accounts: collectItems(t, h.GetAccounts), Events: collectItems(t, h.GetEvents),
	}
	h.readVersion2Answers(t, &a.Record)
	for _, elimination := range collectItems(t, h.GetEliminations) {
		evidence, err := h.GetEvidence(t.Context(), elimination.Number)
		require.NoError(t, err)
		a.Evidence = append(a.Evidence, evidence)
	}
	return a
}

func (h *host) readVersion2Answers(t *testing.T, record *protocol.BridgeRecord) {
	summary, err := h.GetSummary(t.Context())
	require.NoError(t, err)
	if summary.RuleVersion < protocol.RuleVersion2 {
		return
	}
	config, err := h.GetConfig(t.Context())
	require.NoError(t, err)
	record.RuleVersion = config.RuleVersion
	record.RevokedCertificates = config.RevokedCertificates
	record.Governance = collectItems(t, h.GetGovernance)
	record.Releases = collectItems(t, h.GetReleases)
	record.Bridge = summary.Bridge
}

// clearRestoredFields clears what every restore changes.
func (a answers) clearRestoredFields() answers {
	for index := range a.Claims {
		a.Claims[index].DeadlineMs = 0
		a.Claims[index].FallbackDeadlineMs = 0
	}
	for index := range a.Accounts {
		a.Accounts[index].Version = 0
	}
	a.Events = nil
	a.Record.Bridge.Version = 0
	return a
}
