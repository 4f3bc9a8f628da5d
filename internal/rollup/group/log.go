// Package group replicates the rollup's inputs on a consensus.Host: which blocks exist, and which signed transactions
// each holds. The Raft leader is the sequencer. A follower is a non-voting learner that has added itself.
package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/storage"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

const (
	minElectionTimeout = 300 * time.Millisecond
	electionTimeout    = time.Second
	retryInterval      = 50 * time.Millisecond
	// logDirectoryName is the subdirectory of data_dir that belongs to the host.
	logDirectoryName = "log"
	// loneName is the name of a node without [replication].
	loneName = "without-replication"
)

// ErrChainMismatch means that the node's blocks are not those of the chain.
var ErrChainMismatch = errors.New("chain mismatch")

var errIncomplete = errors.New("the log is new, and no majority of the members has joined it yet")

// Chain is the part of a node that executes the log. It is safe for concurrent use.
type Chain interface {
	// GetHead returns the last executed block.
	GetHead() opstack.BlockID
	// ScanInputs passes yield the included transactions of each executed block up to lastBlock that has any.
	ScanInputs(lastBlock uint64, yield func(*grouppb.BlockInputs) bool) error
	// ReadValues is the node's own ValueReader.
	ReadValues(ctx context.Context, keys [][]byte) ([][]byte, error)
}

// Options connects a Log to its node.
type Options struct {
	DataDir string
	FS      vfs.FS
	// ChainHash keeps nodes with different genesis files or [chain] tables apart.
	ChainHash protocol.Hash
	// Identity and Peers are nil without [replication]. Peers maps names to addresses, and includes this node.
	Identity *pki.Identity
	Peers    map[string]string
	Logger   *slog.Logger
	Chain    Chain
	// BlockWitnessLimit is the number of bytes that one block's transactions may add to a witness.
	BlockWitnessLimit int
	// GetProductionLimit returns the last block that the node could produce.
	GetProductionLimit func() protocol.Uint64
	// GetSeals returns the blocks that the arbiter requires of the chain, or nil while they are unknown. This field and
	// the next two are nil if the node has no arbiter.
	GetSeals func() *Seals
	// GetReportedBlock returns the highest sealed block in a single replica's local state, while GetSeals returns nil.
	GetReportedBlock func() uint64
	// CheckAdmission returns an error with ReasonOverloaded while the sequencer must not order transactions.
	CheckAdmission func() error
	// GetRevokedCertificates returns the last known revocations, and RefreshRevocations makes those current.
	GetRevokedCertificates func() []protocol.Hash
	RefreshRevocations     func(context.Context) error
}

// Log is one node's copy of the input log. It is safe for concurrent use.
type Log struct {
	options Options
	name    string
	host    *consensus.Host
	links   links
	queue   transactionQueue
	// seedMutex is held while the node replaces its log with a seed or its seed with a log.
	seedMutex sync.Mutex
	// joinErr is why the last attempt to create or join a log failed.
	joinErr atomic.Pointer[error]
	// refusal is the ErrChainMismatch of the last refused snapshot, until the log has been ready again.
	refusal atomic.Pointer[error]
	// isCreator is set from the node's creation of a log until that log has been ready.
	isCreator atomic.Bool
	// lastBlock is a recent result of readLastBlock.
	lastBlock atomic.Uint64
	openedAt  time.Time
	statuses  memberStatuses
	callers   foreignCallers
}

// Open locks the log's directory. The caller must call Run, which releases it.
func Open(options Options) (*Log, error) {
	if options.GetSeals == nil {
		options.GetSeals = func() *Seals { return new(Seals) }
		options.CheckAdmission = func() error { return nil }
	}
	l := &Log{options: options, name: loneName, links: links{identity: options.Identity}}
	if options.Identity != nil {
		l.name = options.Identity.Name
	} else {
		l.options.Peers = map[string]string{loneName: "localhost:0"}
	}
	l.joinErr.Store(new(error))
	l.links.getRevokedSerials = options.GetRevokedCertificates
	l.links.connections = map[[2]string]*grpc.ClientConn{}
	l.queue.bySender = map[string]*submission{}
	if err := l.discardUnusableLog(); err != nil {
		return nil, err
	}
	l.openedAt = time.Now()
	var err error
	l.host, err = consensus.New(consensus.Options{
		Name: l.name, GenesisHash: options.ChainHash, DataDir: l.getLogPath(), FS: options.FS, Peers: options.Peers,
		MinElectionTimeout: minElectionTimeout, ElectionTimeout: electionTimeout, Retention: storage.DefaultRetention,
		Logger:       options.Logger.With("component", "input log"),
		MetricPrefix: "arbiter_rollup_", OpenMachine: openMachine, ClientTLS: l.links.newClientConfig,
		GetRevokedCertificates: options.GetRevokedCertificates,
		CanCampaign:            l.canCampaign,
		CanVoteFor:             l.canVoteFor,
		OnReconnect:            l.links.closeConnections,
		CanFollow:              l.canFollow,
		UpdateRevocations:      l.updateRevocations,
		CheckSnapshot:          l.checkSnapshot,
		CheckNonVoterEntry:     func([]byte) (int, error) { return 0, errNotSequencer },
	})
	return l, err
}

func (l *Log) getLogPath() string { return filepath.Join(l.options.DataDir, logDirectoryName) }

// Run follows or leads until ctx ends. listener is nil without [replication].
func (l *Log) Run(ctx context.Context, listener net.Listener) error {
	defer l.links.close()
	if listener == nil {
		return l.host.Run(ctx, l.maintainMembership)
	}
	return l.host.Run(ctx, l.maintainMembership,
		l.watchLastBlock, l.watchMemberStatuses,
		func(ctx context.Context) error { return l.serveCalls(ctx, listener) })
}

// View is the end of the committed inputs. Changed is closed when a newer view exists.
type View struct {
	CommittedBlock protocol.Uint64
	// SequencerHead is the last block that the sequencer had executed. It is zero while the node has no log.
	SequencerHead opstack.BlockID
	Changed       <-chan struct{}
}

// GetView returns what this node knows to be committed.
func (l *Log) GetView() View {
	state, changed := l.host.WatchState()
	view, _ := state.Details.(View)
	view.Changed = changed
	return view
}

// GetSyncHistogram returns the metric of the log's fsync latency.
func (l *Log) GetSyncHistogram() prometheus.Collector { return l.host.GetMetrics().SyncSeconds }

// getIncarnation returns the incarnation if the log may be read and extended.
func (l *Log) getIncarnation() (*consensus.Incarnation, error) {
	current, err := l.host.GetReadyIncarnation()
	if err != nil {
		return nil, err
	}
	if !hasFullQuorum(current.GetState().Members) {
		return nil, errIncomplete
	}
	return current, nil
}

// IsSequencer reports whether the node leads, and has applied every batch of the earlier sequencers.
func (l *Log) IsSequencer() bool {
	current, err := l.getIncarnation()
	return err == nil && current.IsLeader() && current.GetState().Term == current.GetTerm()
}

// CheckReady returns an error if the node is out of contact, or is a member that counts toward no majority.
func (l *Log) CheckReady() error {
	current, err := l.getIncarnation()
	if err != nil {
		cause := cmp.Or(*l.joinErr.Load(), l.explainIneligibility(), err)
		return fmt.Errorf("the node has not caught up with a majority: %w", cause)
	}
	if self := current.GetState().Members.FindMember(l.host.GetID()); self != nil && isAwaitingVote(*self) {
		return errors.New("the node has not received its vote yet")
	}
	return nil
}

// ReadCommittedBlock returns a block that is not before any block that a node had served before the call. It waits for
// as long as no sequencer has a majority.
func (l *Log) ReadCommittedBlock(ctx context.Context) (protocol.Uint64, error) {
	for {
		current, err := l.getIncarnation()
		if err == nil && current.WaitForBarrier(ctx, consensus.ScopeState) == nil {
			return current.GetState().Details.(View).CommittedBlock, nil
		}
		if !service.Sleep(ctx, retryInterval) {
			return 0, fmt.Errorf("no sequencer has a majority of the rollup nodes: %w", ctx.Err())
		}
	}
}

// getStatus omits the seed.
func (l *Log) getStatus() *grouppb.Status {
	members := l.host.GetState().Members
	self := members.FindMember(l.host.GetID())
	_, readyErr := l.getIncarnation()
	status := &grouppb.Status{
		Name: l.name, ChainHash: l.options.ChainHash[:], ClusterId: members.ClusterID[:],
		ExecutedBlock: l.options.Chain.GetHead().Number, LastBlock: l.lastBlock.Load(),
		Ready: readyErr == nil, Follower: self != nil && self.IsNonVoting, Sequencer: l.IsSequencer(),
	}
	if l.options.CheckAdmission() == nil { // A node that refuses transactions is nobody's successor.
		status.ProductionLimit = uint64(l.options.GetProductionLimit())
	}
	if seals := l.options.GetSeals(); seals != nil {
		status.SealedBlock = seals.SealedBlock
	}
	if current, err := l.host.GetIncarnation(); err == nil {
		status.Term = current.GetTerm()
		status.Voting = members.IsVoter(l.host.GetID())
	}
	return status
}

// DescribeSelf returns the node's own role.
func (l *Log) DescribeSelf() NodeInfo {
	return decodeNode(&grouppb.ListedNode{Name: l.name, Status: l.getStatus()})
}
