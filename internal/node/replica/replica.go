// Package replica runs the tournament state machine on one member of a Raft group. It keeps arbiter time, serves
// linearizable reads, signs resolved roots, and keeps a replica whose disk cannot be trusted out of every vote.
package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// DefaultElectionTimeout suits replicas that are up to 80 ms apart. See journal/failover.md.
const DefaultElectionTimeout = 500 * time.Millisecond

// Options configures a replica. Every field but Peers is required.
type Options struct {
	Name    string
	Domain  *protocol.Domain
	DataDir string
	FS      vfs.FS
	// Signer signs root certificates.
	Signer *protocol.Signer
	// Peers maps names to addresses. It overrides the addresses in the membership record.
	Peers map[string]string
	// ServerTLS verifies callers, and ClientTLS returns the configuration that verifies the named peer.
	ServerTLS       *tls.Config
	ClientTLS       func(name string) *tls.Config
	ElectionTimeout time.Duration
	Retention       storage.Retention
	Logger          *slog.Logger
	Version         string
}

// Replica is one member of the cluster. It is safe for concurrent use.
type Replica struct {
	options      Options
	directory    *storage.Directory
	peers        *peerSet
	progress     *progressRecords
	certificates *certificates
	// session is nil while the replica takes no part in Raft. outage then says why.
	session atomic.Pointer[session]
	outage  atomic.Pointer[string]
	// suspicion belongs to supervise. It is a reason to recover that is not in the manifest yet.
	suspicion error
	// published never moves to an earlier index, although a new session replays its log.
	published atomic.Pointer[publication]

	leaderChangeCount, recoveryCount, divergenceCount, logRejectionCount atomic.Uint64
}

// New locks the data directory. The caller must call Run, which releases it.
func New(options Options) (*Replica, error) {
	directory, err := storage.OpenDirectory(options.FS, options.DataDir)
	if err != nil {
		return nil, err
	}
	manifest := directory.Manifest()
	if err := checkOwner(manifest, options); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	r := &Replica{options: options, directory: directory, progress: newProgressRecords(manifest.Peers)}
	r.peers, r.certificates = newPeerSet(r), newCertificates(r)
	r.outage.Store(new("the replica is starting"))
	r.published.Store(&publication{appliedState: &appliedState{cluster: new(cluster)}, replaced: make(chan struct{})})
	return r, nil
}

func checkOwner(manifest storage.Manifest, options Options) error {
	switch {
	case manifest.Version == 0:
		return nil
	case manifest.GenesisHash != options.Domain.GenesisHash:
		return fmt.Errorf("data directory %s belongs to genesis %s, but the configured genesis is %s",
			options.DataDir, manifest.GenesisHash, options.Domain.GenesisHash)
	case manifest.Name != options.Name:
		return fmt.Errorf("data directory %s belongs to replica %q, but name is %q", options.DataDir, manifest.Name, options.Name)
	}
	return nil
}

// Run serves peers and operators on listener until ctx ends. A leader hands its leadership over before it returns.
func (r *Replica) Run(ctx context.Context, listener net.Listener) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return r.newServer().Serve(running, listener, r.options.ServerTLS) })
	group.Go(func() error { return r.supervise(running) })
	select {
	case <-ctx.Done():
		r.handOverLeadership(running)
	case <-running.Done():
	}
	stop()
	r.directory.StopWaiting()
	err := group.Wait()
	r.peers.close()
	return errors.Join(err, r.directory.Close())
}

func (r *Replica) newServer() *transport.Server {
	server := transport.NewServer()
	raftMethod.HandleStream(server, r.receiveMessages)
	pingMethod.HandleCall(server, r.answerPing)
	snapshotMethod.HandleStream(server, r.sendSnapshot)
	signMethod.HandleCall(server, r.certificates.signResolved)
	r.registerAdmin(server)
	return server
}
