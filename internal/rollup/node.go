// Package rollup is the node of the reference rollup. Its nodes agree on the inputs of each block, execute them, serve
// the blocks in the OP Stack's formats, and seal each epoch at the arbiter.
//
// A block is executed only once a majority has its inputs on disk, so no block that anyone has seen ever changes.
package rollup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/inputlog"
	"arbiter/internal/rollup/peer"
	"arbiter/protocol"
)

// node assembles the parts of a running process. Its set-up methods run in one goroutine, before any task starts.
type node struct {
	settings *Config
	runtime  *service.Runtime
	domain   *protocol.Domain
	store    *store
	producer *producer
	log      *inputlog.Log
	// sealer is nil without [sequencer], and network is nil without [replication].
	sealer  *sealer
	network *peer.Network
	tasks   []func(context.Context) error
	// syncErr is why the node was not current at the last check.
	syncErr atomic.Pointer[error]
}

// Run runs a rollup node until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	return runNode(ctx, &settings, runtime, vfs.Default)
}

func runNode(ctx context.Context, settings *Config, runtime *service.Runtime, fs vfs.FS) (err error) {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	pin := datadir.Pin{Service: "rollup", FormatVersion: formatVersion, GenesisHash: domain.GenesisHash}
	lock, err := datadir.OpenAndMigrate(string(settings.DataDir), pin, func(stored datadir.Pin) error {
		if stored.GenesisHash == domain.GenesisHash {
			return nil
		}
		if err := checkContinuation(fs, settings, &domain.Genesis); err != nil {
			return fmt.Errorf("genesis is %s, and the chain cannot continue under %s: %w",
				stored.GenesisHash, domain.GenesisHash, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	store, err := openStore(fs, string(settings.DataDir), &domain.Genesis, &settings.Chain)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	n := &node{settings: settings, runtime: runtime, domain: domain, store: store}
	return n.serveChain(ctx)
}

func (n *node) serveChain(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var retainedEpochs protocol.Uint64
	if n.settings.Sequencer != nil {
		retainedEpochs = protocol.Uint64(n.settings.RetainedEpochs)
	}
	writer, err := openWriter(ctx, n.store, retainedEpochs)
	if err != nil {
		return err
	}
	if err := n.store.initializeCopied(); err != nil {
		return err
	}
	for _, setUp := range []func(context.Context) error{n.openLog, n.openSealer, n.listenToPeers, n.listenToUsers} {
		if err := setUp(ctx); err != nil {
			return err
		}
	}
	n.syncErr.Store(&service.ErrStarting)
	n.runtime.SetReadiness(n.checkReadiness)
	registerMetrics(n.runtime.Registry, n.store, n.log)
	withSequencer := &disagreement{party: "sequencer", logger: n.runtime.Logger}
	registerDisagreement(n.runtime.Registry, withSequencer)
	var snapshots *snapshotLoader
	if n.sealer != nil && n.network != nil {
		snapshots = &snapshotLoader{
			writer: writer, log: n.log, network: n.network, logger: n.runtime.Logger, startTime: time.Now(),
			getCertifiedOutput: n.sealer.getCertifiedOutput,
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return writer.applyLog(ctx, n.log, snapshots, withSequencer) })
	for _, task := range append(n.tasks, n.log.Run, n.watchSync) {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (n *node) openLog(context.Context) error {
	n.producer = &producer{store: n.store, epochInterval: time.Duration(n.settings.EpochInterval)}
	options := inputlog.Options{
		Storage: n.store, Logger: n.runtime.Logger, Peers: map[string]string{"": ""},
		GetHead: n.store.getHeadID, CheckBlock: n.store.checkLeaderHead, Produce: n.producer.produceBlocks,
	}
	var name string
	if replication := n.settings.Replication; replication != nil {
		identity, err := replication.TLS.Load(pki.RoleRollup)
		if err != nil {
			return err
		}
		name = identity.Name
		if replication.Peers[name] == "" {
			return fmt.Errorf("replication.peers lacks %q, the name in the node's certificate", name)
		}
		chainHash := crypto.Keccak256Hash(n.domain.GenesisHash[:], formatChainConfig(&n.settings.Chain))
		n.network = peer.NewNetwork(identity, chainHash, n.runtime.Logger)
		options.Network = n.network
		options.Peers = replication.Peers
	}
	record, err := n.store.loadRecord(name, options.Peers)
	if err != nil {
		return err
	}
	if n.network != nil {
		guard := &copyGuard{store: n.store, directory: string(n.settings.DataDir)}
		if err := guard.checkRecord(&record, n.runtime.Logger); err != nil {
			return err
		}
		n.tasks = append(n.tasks, guard.replaceMarkers)
	}
	options.Record = record
	n.log = inputlog.New(options)
	n.producer.log = n.log
	return n.store.saveShape()
}

func (n *node) openSealer(context.Context) error {
	if n.settings.Sequencer == nil {
		n.producer.epochLimit.Store(n.settings.EpochLimit)
		return nil
	}
	sealer, err := newSealer(n.settings, n.domain, n.producer, n.runtime.Logger)
	if err != nil {
		return err
	}
	n.sealer = sealer
	registerDisagreement(n.runtime.Registry, sealer.withSeals)
	n.tasks = append(n.tasks, sealer.run)
	return nil
}

// addListener opens a listener that is closed when ctx ends, and adds the task that serves it.
func (n *node) addListener(ctx context.Context, address string, serve func(context.Context, net.Listener) error) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return err
	}
	keepOpen := context.AfterFunc(ctx, func() { _ = listener.Close() })
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		keepOpen() // serve closes the listener from here on.
		return serve(ctx, listener)
	})
	return nil
}

func (n *node) listenToPeers(ctx context.Context) error {
	if n.network == nil {
		return nil
	}
	getRevokedSerials := func() []protocol.Hash { return nil }
	if n.sealer != nil {
		getRevokedSerials = func() []protocol.Hash { return n.sealer.rules.Load().RevokedCertificates }
	}
	return n.addListener(ctx, n.settings.Replication.Listen, func(ctx context.Context, listener net.Listener) error {
		return n.network.Serve(ctx, listener, n.log, n.store.readValues, getRevokedSerials)
	})
}

func (n *node) listenToUsers(ctx context.Context) error {
	server, err := newGateway(n.settings, &chainAccess{store: n.store, log: n.log})
	if err != nil {
		return err
	}
	return n.addListener(ctx, n.settings.RPCListen, func(ctx context.Context, listener net.Listener) error {
		n.runtime.Logger.Info("rollup node is serving", "address", listener.Addr(), "block", n.store.getHeadID().Number)
		return server.Serve(ctx, listener)
	})
}

func (n *node) watchSync(ctx context.Context) error {
	access := &chainAccess{store: n.store, log: n.log}
	for ctx.Err() == nil {
		n.syncErr.Store(new(access.waitUntilCurrent(ctx)))
		service.Sleep(ctx, pollInterval)
	}
	return nil
}

func (n *node) checkReadiness() error {
	err := cmp.Or(n.log.CheckTrusted(), *n.syncErr.Load())
	if n.sealer == nil {
		return err
	}
	return cmp.Or(err, *n.sealer.lastErr.Load())
}
