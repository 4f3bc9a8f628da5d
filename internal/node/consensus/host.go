// Package consensus hosts a state machine on one member of an etcd/raft group. Replicas and rollup nodes both use it.
// It keeps log time, serves linearizable reads, and keeps a member whose disk cannot be trusted out of every vote.
//
// A Host lasts as long as its process. Its supervisor runs one Incarnation at a time, and repairs the data directory
// between them. Each type states which goroutine owns it.
//
// # Safety
//
// Raft loses no committed entry provided that every member remembers each vote and each acknowledgement that it has
// sent. The host maintains that premise as follows.
//
//  1. The log writer releases a vote or an acknowledgement only after the fsync that covers it, and a candidate
//     counts votes only once its own term is durable (logWriter.writeBatch, router.receiveAfterSync).
//  2. A directory that is empty, damaged or copied fails storage.Directory.Verify or Store.OpenSyncMarker. One that
//     was rolled back with its volume is reported by any peer that had seen it further ahead, in the handshake that
//     precedes every stream (findRollback). In either case the member runs no Raft node. Before its first Raft
//     message it asks every peer that is reachable once a majority is, and every voter if its directory has never
//     taken part in an election (supervisor.queryPeersForRollback).
//  3. It returns only with a snapshot that follows an entry which was proposed after it stopped, and which a majority
//     without it committed (supervisor.recoverFromMajority). That majority intersects every earlier one in a member
//     that did not forget, so the snapshot has every entry that the forgotten acknowledgements helped to commit. The
//     entry also makes that majority refuse every candidate that holds a forgotten vote.
//  4. Reads use no lease. Each waits until this member has applied a commit index that a majority confirmed after
//     the read began (barriers).
//  5. A leader appends a proposal only in the term for which it was sent, and it is sent again only once an entry of
//     a later term has been applied (pendingEntries.takeUnsent). So no command is applied twice.
//  6. After each start, a member serves only once a majority has confirmed its state hash (hashHistory.isConfirmed).
//
// Step 2 misses the rollback of a whole volume while no reachable peer has seen the member since that image. The
// reachable disks are then identical to those after a crash, from which the group must continue. A member that
// returns with the lost entries finds its state hash in the minority, and keeps that state on disk for the operator.
// A group with a record outside itself narrows that case with Options.CanCampaign.
//
// # Lock order
//
// The store's state lock comes first, and the applier holds it while it takes the mutexes of the hash history, the
// peer set, the barriers and the queues. Every other mutex is a leaf: no code takes a second one, calls back or does
// I/O under it.
package consensus

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/transport"
	"arbiter/protocol"
)

// shutdownTimeout is how long Run waits for its disk. Leaving earlier is as safe as a crash.
const shutdownTimeout = 5 * time.Second

// Options configures a host. Peers, Dialer, AbsentVoters, MaxRuleVersion and GovernorsHash are optional.
type Options struct {
	Name string
	// GenesisHash identifies the machine's rules. The host refuses a directory or a snapshot with another.
	GenesisHash protocol.Hash
	DataDir     string
	FS          vfs.FS
	// Peers maps names to addresses. It overrides the addresses in the membership record.
	Peers map[string]string
	// Dialer connects to the peers. It is nil for TCP.
	Dialer transport.Dialer
	// AbsentVoters names the voters for which the first start of an initial data directory does not wait.
	AbsentVoters []string
	// ClientTLS returns a new configuration that verifies the named peer.
	ClientTLS func(name string) *tls.Config
	// A silent leader is replaced after MinElectionTimeout if the members are close and have had no delays, and
	// otherwise after up to ElectionTimeout. Heartbeats have an interval of a tenth of ElectionTimeout.
	MinElectionTimeout, ElectionTimeout time.Duration
	Retention                           storage.Retention
	Logger                              *slog.Logger
	// MetricPrefix starts the name of Metrics.SyncSeconds.
	MetricPrefix string
	// MaxRuleVersion and GovernorsHash are reported to the peers.
	MaxRuleVersion peerapi.MaxRuleVersion
	GovernorsHash  protocol.Hash
	// MinPeerRuleVersion, if set, excludes each peer with a lower MaxRuleVersion.
	MinPeerRuleVersion protocol.Uint64

	// OpenMachine runs at the start of each incarnation, under the store's lock.
	OpenMachine func(*storage.State, *membership.Record) (Machine, error)
	// GetRevokedCertificates returns the serial numbers of the TLS certificates that get no connection.
	GetRevokedCertificates func() []protocol.Hash
	// CanCampaign, if set, keeps the member from starting an election while it returns false. It must not block.
	CanCampaign func() bool
	// CanVoteFor, if set, makes the member ignore a candidate's requests while it returns false. It must not block.
	CanVoteFor func(candidateID uint64) bool
	// CanFollow, if set, does the same for the messages of a leader.
	CanFollow func(leaderID uint64) bool
	// UpdateRevocations, if set, makes GetRevokedCertificates current before the source of a snapshot is dialed.
	UpdateRevocations func(context.Context)
	// CheckSnapshot, if set, can refuse a peer's snapshot that has been downloaded. It runs under storage.Catch, while
	// no Store of the directory is open.
	CheckSnapshot func(context.Context, *storage.Directory, storage.Snapshot) error
	// OnReconnect, if set, is called when the host replaces its connections to a silent or revoked peer.
	OnReconnect func(name string)
	// CreateVoterProof, if set, returns evidence that this member is among the voters of members.
	CreateVoterProof func(members *membership.Record) []byte
	// VerifyVoterProof, if set, returns the version of a set of signers after that of members in which the named peer
	// is a voter, or 0.
	VerifyVoterProof func(members *membership.Record, name string, proof []byte) protocol.Uint64
	// CheckNonVoterEntry returns an error unless a non-voting member may propose an entry with this data.
	// cosignatureCount is the number of signatures that each replica recovers to apply it.
	CheckNonVoterEntry func(data []byte) (cosignatureCount int, err error)
}

// Metrics count from the start of the process.
type Metrics struct {
	LeaderChangeCount       atomic.Uint64
	SlowLeaderTransferCount atomic.Uint64
	RecoveryCount           atomic.Uint64
	DivergenceCount         atomic.Uint64
	SyncSeconds             prometheus.Histogram
	// SilenceTimeout is the time.Duration for which this member, as a follower, last allowed its leader to be silent.
	SilenceTimeout atomic.Int64
}

// Host is one member of a group. It is safe for concurrent use.
type Host struct {
	dependencies *dependencies
	supervisor   *supervisor
	service      *peerService
}

// dependencies are the parts that outlive an incarnation. The fields never change, and each is safe for concurrent use.
type dependencies struct {
	options   Options
	id        uint64
	directory *storage.Directory
	peers     *peers.Set
	progress  *progressRecords
	publisher *publisher
	disk      *diskMonitor
	metrics   *Metrics
	getUptime uptimeClock
	// nonVotingIDs maps the ID of a peer to the last certificate of a non-voting replica that it has presented, until
	// that is revoked and the peer presents a voter's.
	nonVotingIDs sync.Map
	// provenSignerVersions maps the ID of a peer to the result of Options.VerifyVoterProof.
	provenSignerVersions sync.Map
	// outdatedPeerError is the first refusal of a peer that lacks Options.MinPeerRuleVersion.
	outdatedPeerError atomic.Pointer[error]
}

// New locks the data directory. The caller must call Run, which releases it.
func New(options Options) (*Host, error) {
	directory, err := storage.OpenDirectory(options.FS, options.DataDir)
	if err != nil {
		return nil, err
	}
	manifest := directory.Manifest()
	if err := checkManifest(manifest, &options); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	d := &dependencies{
		options: options, id: membership.ComputeID(options.Name), directory: directory,
		progress: newProgressRecords(manifest), publisher: newPublisher(), metrics: new(Metrics),
		getUptime: startUptimeClock(),
	}
	d.metrics.SyncSeconds = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    options.MetricPrefix + "fsync_seconds",
		Help:    "Time to write and fsync one batch of the Raft log.",
		Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10},
	})
	h := &Host{dependencies: d, supervisor: newSupervisor(d)}
	h.service = &peerService{dependencies: d, supervisor: h.supervisor, nonVoters: &nonVoterFilter{dependencies: d}}
	d.peers = peers.NewSet(peers.Options{
		Name: options.Name, Addresses: options.Peers, Dialer: options.Dialer, ClientTLS: options.ClientTLS,
		PingTimeout: 3 * options.ElectionTimeout, Logger: options.Logger, OnReconnect: options.OnReconnect,
		GetStatus: h.service.getStatus, CheckAnswer: h.service.checkAnswer, CheckCertificate: h.CheckCertificate,
	})
	d.disk = &diskMonitor{
		id: d.id, directory: directory, peers: d.peers, publisher: d.publisher, getUptime: d.getUptime,
	}
	return h, nil
}

func checkManifest(manifest storage.Manifest, options *Options) error {
	switch {
	case manifest.Version == 0:
		return nil
	case manifest.GenesisHash != options.GenesisHash:
		return fmt.Errorf("data directory %s belongs to genesis %s, but the configured genesis is %s",
			options.DataDir, manifest.GenesisHash, options.GenesisHash)
	case manifest.Name != options.Name:
		return fmt.Errorf("data directory %s belongs to replica %q, but name is %q",
			options.DataDir, manifest.Name, options.Name)
	}
	return CheckRuleVersion(options.Name, options.MaxRuleVersion, protocol.Uint64(manifest.RuleVersion))
}

// Run takes part in the group until ctx ends or a task fails. A leader hands its leadership over before it returns,
// and the tasks, one of which serves GetPeerHandlers, run until it has.
func (h *Host) Run(ctx context.Context, tasks ...func(context.Context) error) error {
	d := h.dependencies
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return h.supervisor.run(running) })
	group.Go(func() error {
		d.disk.logProblems(running, d.options.Logger.With("data_dir", d.options.DataDir))
		return nil
	})
	for _, task := range tasks {
		group.Go(func() error { return task(running) })
	}
	select {
	case <-ctx.Done():
		if current, err := h.GetIncarnation(); err == nil {
			current.handOverLeadership(running)
		}
	case <-running.Done():
	}
	stop()
	d.directory.StopWaiting()
	defer d.peers.Close()
	result := make(chan error, 1)
	go func() { result <- errors.Join(group.Wait(), d.directory.Close()) }()
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		d.options.Logger.Warn("stopping without closing the data directory, whose disk does not respond")
		return nil
	}
}

// GetID returns the member's Raft ID.
func (h *Host) GetID() uint64 { return h.dependencies.id }

// GetPeers returns the connections to the other members.
func (h *Host) GetPeers() *peers.Set { return h.dependencies.peers }

// GetDirectory returns the data directory. Only the argument of Rebuild may change it.
func (h *Host) GetDirectory() *storage.Directory { return h.dependencies.directory }

// GetMetrics returns the counters.
func (h *Host) GetMetrics() *Metrics { return h.dependencies.metrics }

// GetPeerHandlers returns the handlers that the other members call.
func (h *Host) GetPeerHandlers() peerapi.Handlers {
	s := h.service
	return peerapi.Handlers{
		AnswerPing: s.answerPing, AcceptStream: s.acceptStream, SendSnapshot: s.sendSnapshot,
		SendPatch: s.sendPatch, FindRollback: s.findCallerRollback,
	}
}

// GetState returns the latest state. Its index is 0 before the first incarnation, and falls only in Rebuild or
// when a fork is replaced.
func (h *Host) GetState() *AppliedState { return h.dependencies.publisher.getState() }

// WatchState returns the latest state, and a channel that is closed when there is a newer one.
func (h *Host) WatchState() (*AppliedState, <-chan struct{}) {
	current := h.dependencies.publisher.current.Load()
	return current.state, current.replaced
}

// GetStateGeneration returns a number that rises whenever the state is discarded.
func (h *Host) GetStateGeneration() uint64 { return h.dependencies.publisher.current.Load().generation }

// IsNonVoting reports whether the certificate or the membership denies a vote to the member with the ID.
func (h *Host) IsNonVoting(id uint64) bool { return h.dependencies.isNonVoting(id) }

// IsLeader reports whether the member takes itself to be the leader.
func (h *Host) IsLeader() bool {
	current, err := h.GetIncarnation()
	return err == nil && current.IsLeader()
}

// GetIncarnation returns the running incarnation, or a retryable error.
func (h *Host) GetIncarnation() (*Incarnation, error) { return h.supervisor.getIncarnation() }

// GetServingIncarnation returns the incarnation if its state may be shown to clients.
func (h *Host) GetServingIncarnation() (*Incarnation, error) {
	return h.supervisor.getServingIncarnation()
}

// GetReadyIncarnation returns the incarnation if it accepts writes and linearizable reads.
func (h *Host) GetReadyIncarnation() (*Incarnation, error) { return h.supervisor.getReadyIncarnation() }

// Rebuild ends the running incarnation or repair, and calls edit while nothing else uses the directory. The host then
// forgets its group, so edit may replace or clear the content. The package's safety argument does not span a call.
func (h *Host) Rebuild(ctx context.Context, edit func(*storage.Directory) error) error {
	request := rebuildRequest{edit: edit, result: make(chan error, 1)}
	select {
	case h.supervisor.rebuilds <- request:
		return <-request.result
	case <-ctx.Done():
		return ctx.Err()
	}
}
