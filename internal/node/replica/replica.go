// Package replica runs the tournament state machine on a consensus.Host. It signs resolved roots, changes the
// membership together with the signers, and serves operators.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// DefaultElectionTimeout suits replicas that are up to 80 ms apart. See journal/failover.md.
const DefaultElectionTimeout = 500 * time.Millisecond

// getMinElectionTimeout lets close replicas replace a silent leader early, unless the operator has raised
// electionTimeout to outlast pauses.
func getMinElectionTimeout(electionTimeout time.Duration) time.Duration {
	const minElectionTimeout = 150 * time.Millisecond
	if electionTimeout > DefaultElectionTimeout {
		return electionTimeout
	}
	return min(minElectionTimeout, electionTimeout)
}

// Member is one replica in the replicated membership.
type Member = membership.Member

// Options configures a replica.
// Every field but FencePath, Peers, Dialer, AbsentVoters, FirstGovernors, MaxRuleVersion, MinPeerRuleVersion and
// BeforeApply is required.
type Options struct {
	Name    string
	Domain  *protocol.Domain
	DataDir string
	FS      vfs.FS
	// Signer signs certificates.
	Signer protocol.DigestSigner
	// FencePath is the file beside that key which names the clusters that a restore has replaced.
	FencePath string
	// RootCheck decides which roots it signs.
	RootCheck certify.CheckOptions
	// Peers maps names to addresses. It overrides the addresses in the membership record.
	Peers map[string]string
	// Dialer is consensus.Options.Dialer.
	Dialer transport.Dialer
	// AbsentVoters is consensus.Options.AbsentVoters.
	AbsentVoters []string
	// ServerTLS verifies callers, and ClientTLS returns a new configuration that verifies the named peer.
	ServerTLS       *tls.Config
	ClientTLS       func(name string) *tls.Config
	ElectionTimeout time.Duration
	Retention       storage.Retention
	Logger          *slog.Logger
	Version         string
	// FirstGovernors are appointed if the deployment has none, and every member names the same ones.
	// They remain the start of the chain of actions that this replica verifies.
	FirstGovernors protocol.FirstGovernors
	// MaxRuleVersion is the version up to which the cluster may rise. It defaults to that of the genesis.
	MaxRuleVersion peerapi.MaxRuleVersion
	// MinPeerRuleVersion, if set, excludes each peer with a lower MaxRuleVersion.
	MinPeerRuleVersion protocol.Uint64
	// BeforeApply, if set, runs before each log entry is applied. Fault runs delay the applier with it.
	BeforeApply func()
}

// Replica is one member of the cluster. It is safe for concurrent use.
type Replica struct {
	options    Options
	host       *consensus.Host
	roots      *certify.Roots
	statements *certify.Statements
	governance *governancePin
	nameSigner nameSigner
	server     *transport.Server
	// logRejectionCount counts the committed submissions that the state machine has rejected.
	logRejectionCount atomic.Uint64
}

// New locks the data directory. The caller must call Run, which releases it.
func New(options Options) (*Replica, error) {
	options.MaxRuleVersion = cmp.Or(options.MaxRuleVersion, peerapi.MaxRuleVersion(max(options.Domain.RuleVersion, 1)))
	r := &Replica{options: options, server: transport.NewServer()}
	err := markDirectoryUntrusted(&options)
	if err != nil {
		return nil, err
	}
	r.host, err = consensus.New(consensus.Options{
		Name: options.Name, GenesisHash: options.Domain.GenesisHash, DataDir: options.DataDir, FS: options.FS,
		Peers: options.Peers, ClientTLS: options.ClientTLS,
		MinElectionTimeout: getMinElectionTimeout(options.ElectionTimeout), ElectionTimeout: options.ElectionTimeout,
		Retention: options.Retention, Logger: options.Logger, MetricPrefix: "arbiter_replica_",
		MaxRuleVersion: options.MaxRuleVersion, GovernorsHash: hashGovernors(options.FirstGovernors),
		MinPeerRuleVersion: options.MinPeerRuleVersion,
		OpenMachine:        r.openMachine, CheckNonVoterEntry: r.checkNonVoterEntry,
		CreateVoterProof: r.createVoterProof, VerifyVoterProof: r.verifyVoterProof,
		GetRevokedCertificates: r.getRevokedCertificates, AbsentVoters: options.AbsentVoters, Dialer: options.Dialer,
	})
	if err != nil {
		return nil, err
	}
	certifyOptions := certify.Options{
		Name: options.Name, Signer: options.Signer, State: r, Peers: r.host.GetPeers(),
		DataDir: options.DataDir, FS: options.FS,
		GetMembers: func() *membership.Record { return r.host.GetState().Members },
		GetTournament: func(parentID protocol.Hash) (children *protocol.Tournament) {
			_ = r.ViewMachine(func(m *tournament.Machine) { children = m.GetTournament(parentID) })
			return children
		},
	}
	options.RootCheck.FS = options.FS
	r.roots = certify.NewRoots(certifyOptions, options.RootCheck)
	r.statements = certify.NewStatements(certifyOptions)
	r.governance = newGovernancePin(&r.options)
	r.RegisterStatement(signersTopic, r.checkSignerChange)

	r.server.SetCertificateCheck(r.host.CheckCertificate)
	handlers := r.host.GetPeerHandlers()
	handlers.SignRoots = r.roots.SignRoots
	handlers.AddSignatures = r.roots.AddSignatures
	r.RegisterStatement(certify.StateTopic, r.checkStatement)
	handlers.SignStatement = r.statements.Sign
	handlers.GetGovernance = r.governance.getActions
	peerapi.Register(r.server, pki.RoleReplica, handlers)
	r.registerAdmin()
	return r, nil
}

// Run serves peers and operators on listener until ctx ends. A leader hands its leadership over before it returns.
func (r *Replica) Run(ctx context.Context, listener net.Listener) error {
	serve := func(ctx context.Context) error { return r.server.Serve(ctx, listener, r.options.ServerTLS) }
	certifyRoots := func(ctx context.Context) error {
		r.roots.Run(ctx)
		return nil
	}
	return r.host.Run(ctx, serve, certifyRoots, r.pinGovernance, coordinator{r}.run)
}

// getRevokedCertificates falls back on the manifest, so that a suspect replica does not recover from a revoked peer.
func (r *Replica) getRevokedCertificates() []protocol.Hash {
	if state := r.host.GetState(); state.Index != 0 {
		return getTournament(state).rules.RevokedCertificates
	}
	return r.host.GetDirectory().Manifest().RevokedCertificates
}
