// Package replica runs the tournament state machine on one member of a Raft group. It keeps arbiter time, serves
// linearizable reads, signs resolved roots, and keeps a replica whose disk cannot be trusted out of every vote.
//
// A Replica lasts as long as its process. Its supervisor runs one incarnation at a time, and repairs the data
// directory between them. Each type states which goroutine owns it.
//
// Lock order: the store's state lock comes first, and the applier holds it while it takes the mutexes of the hash
// history, the peer set, the barriers and the queues. Every other mutex is a leaf: no code takes a second one, calls
// back or does I/O under it.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/replica/certify"
	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/replica/peerapi"
	"arbiter/internal/node/replica/peers"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

const (
	// DefaultElectionTimeout suits replicas that are up to 80 ms apart. See journal/failover.md.
	DefaultElectionTimeout = 500 * time.Millisecond
	// shutdownTimeout is how long Run waits for its disk. Leaving earlier is as safe as a crash.
	shutdownTimeout = 5 * time.Second
)

// Member is one replica in the replicated membership.
type Member = membership.Member

// Options configures a replica. Every field but Peers, FirstGovernors and MaxRuleVersion is required.
type Options struct {
	Name    string
	Domain  *protocol.Domain
	DataDir string
	FS      vfs.FS
	// Signer signs certificates.
	Signer *protocol.Signer
	// RootCheck decides which roots it signs.
	RootCheck certify.CheckOptions
	// Peers maps names to addresses. It overrides the addresses in the membership record.
	Peers map[string]string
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
}

// Replica is one member of the cluster. It is safe for concurrent use.
type Replica struct {
	resources  *resources
	supervisor *supervisor
	roots      *certify.Roots
	statements *certify.Statements
	server     *transport.Server
}

// resources are the parts that outlive an incarnation. The fields never change, and each is safe for concurrent use.
type resources struct {
	options   Options
	id        uint64
	directory *storage.Directory
	peers     *peers.Set
	progress  *progressRecords
	publisher *publisher
	disk      *diskMonitor
	metrics   *metrics
	// nonVotingIDs holds the ID of each peer that has presented the certificate of a non-voting replica.
	nonVotingIDs sync.Map
}

// New locks the data directory. The caller must call Run, which releases it.
func New(options Options) (*Replica, error) {
	options.MaxRuleVersion = cmp.Or(options.MaxRuleVersion, peerapi.MaxRuleVersion(max(options.Domain.RuleVersion, 1)))
	directory, err := storage.OpenDirectory(options.FS, options.DataDir)
	if err != nil {
		return nil, err
	}
	manifest := directory.Manifest()
	if err := checkManifest(manifest, &options); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	shared := &resources{
		options: options, id: membership.ComputeID(options.Name), directory: directory,
		progress: newProgressRecords(manifest.Peers), publisher: newPublisher(), metrics: newMetrics(),
	}
	r := &Replica{resources: shared, supervisor: newSupervisor(shared), server: transport.NewServer()}
	service := &peerService{
		shared, r.supervisor, hashGovernors(options.FirstGovernors), &nonVoterFilter{resources: shared},
	}
	shared.peers = peers.NewSet(peers.Options{
		Name: options.Name, Addresses: options.Peers, ClientTLS: options.ClientTLS,
		PingTimeout: 3 * options.ElectionTimeout, Logger: options.Logger,
		GetStatus: service.getStatus, CheckAnswer: service.checkAnswer, CheckCertificate: service.checkCertificate,
	})
	shared.disk = &diskMonitor{resources: shared}
	certifyOptions := certify.Options{
		Name: options.Name, Signer: options.Signer, State: r, Peers: shared.peers,
		GetMembers: func() *membership.Record { return shared.publisher.getState().members },
	}
	r.roots = certify.NewRoots(certifyOptions, options.RootCheck)
	r.statements = certify.NewStatements(certifyOptions)
	r.RegisterStatement(signersTopic, r.checkSignerChange)

	r.server.SetCertificateCheck(service.checkCertificate)
	peerapi.Register(r.server, peerapi.Handlers{
		AnswerPing: service.answerPing, AcceptStream: service.acceptStream, SendSnapshot: service.sendSnapshot,
		SignRoots: r.roots.SignRoots, AddSignatures: r.roots.AddSignatures, SignStatement: r.statements.Sign,
	})
	r.registerAdmin()
	return r, nil
}

func checkManifest(manifest storage.Manifest, options *Options) error {
	switch {
	case manifest.Version == 0:
		return nil
	case manifest.GenesisHash != options.Domain.GenesisHash:
		return fmt.Errorf("data directory %s belongs to genesis %s, but the configured genesis is %s",
			options.DataDir, manifest.GenesisHash, options.Domain.GenesisHash)
	case manifest.Name != options.Name:
		return fmt.Errorf("data directory %s belongs to replica %q, but name is %q",
			options.DataDir, manifest.Name, options.Name)
	}
	return checkRuleVersion(options.Name, options.MaxRuleVersion, protocol.Uint64(manifest.RuleVersion))
}

// Run serves peers and operators on listener until ctx ends. A leader hands its leadership over before it returns.
func (r *Replica) Run(ctx context.Context, listener net.Listener) error {
	shared := r.resources
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return r.server.Serve(running, listener, shared.options.ServerTLS) })
	group.Go(func() error { return r.supervisor.run(running) })
	leaderTasks := &coordinator{resources: shared, supervisor: r.supervisor, replica: r}
	for _, run := range []func(context.Context){r.roots.Run, leaderTasks.run, shared.disk.logProblems} {
		group.Go(func() error {
			run(running)
			return nil
		})
	}
	select {
	case <-ctx.Done():
		if current, err := r.supervisor.getIncarnation(); err == nil {
			current.handOverLeadership(running)
		}
	case <-running.Done():
	}
	stop()
	shared.directory.StopWaiting()
	defer shared.peers.Close()
	result := make(chan error, 1)
	go func() { result <- errors.Join(group.Wait(), shared.directory.Close()) }()
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		shared.options.Logger.Warn("stopping without closing the data directory, whose disk does not respond")
		return nil
	}
}
