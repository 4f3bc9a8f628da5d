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
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/connect"
	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// node assembles the parts of a running process. Its set-up methods run in one goroutine, before any task starts.
type node struct {
	settings      *Config
	runtime       *service.Runtime
	domain        *protocol.Domain
	store         *store
	producer      *producer
	log           *group.Log
	revocations   *connect.Revocations
	disagreements *disagreements
	// keys and sealer are nil without [sequencer].
	keys   *keys.Ring
	sealer *sealer
	// syncErr is why the node was not current at the last check.
	syncErr atomic.Pointer[error]
}

// Run runs a rollup node until ctx ends.
func Run(ctx context.Context, settings Config, runtime *service.Runtime) error {
	return runNode(ctx, &settings, runtime, runtime.FS, runtime.FS)
}

func newPin(domain *protocol.Domain) datadir.Pin {
	return datadir.Pin{Service: "rollup", FormatVersion: formatVersion, GenesisHash: domain.GenesisHash}
}

func runNode(ctx context.Context, settings *Config, runtime *service.Runtime, chainFS, logFS vfs.FS) (err error) {
	domain, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	dataDir := string(settings.DataDir)
	// A log is created only after the pin has been written.
	hasOwnLog := func(datadir.Pin) bool {
		return group.HasLogOfChain(logFS, dataDir, computeChainHash(domain.GenesisHash, &settings.Chain))
	}
	lock, err := datadir.OpenAndRepair(dataDir, newPin(domain), hasOwnLog, func(stored datadir.Pin) error {
		return migrateDirectory(chainFS, settings, domain, stored)
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	n := &node{settings: settings, runtime: runtime, domain: domain}
	err = n.runChain(ctx, chainFS, logFS)
	if ctx.Err() != nil || !n.canExecuteAgain(logFS, err) {
		return err
	}
	if moveErr := n.moveStoreAside(chainFS, err); moveErr != nil || n.log != nil {
		return errors.Join(err, moveErr) // A node that has served executes the chain at its next start.
	}
	return n.runChain(ctx, chainFS, logFS)
}

func (n *node) runChain(ctx context.Context, chainFS, logFS vfs.FS) (err error) {
	store, err := openStore(chainFS, string(n.settings.DataDir), &n.domain.Genesis, &n.settings.Chain)
	if err != nil {
		return unusableStoreError{err}
	}
	defer func() { err = errors.Join(err, store.close()) }()
	n.store = store
	writer, err := n.openChain(ctx)
	if err == nil {
		err = n.serveChain(ctx, writer, logFS)
	}
	return cmp.Or(context.Cause(store.intact), err)
}

// openChain sets up the parts that need neither a socket nor the input log.
func (n *node) openChain(ctx context.Context) (*writer, error) {
	var retainedEpochs protocol.Uint64
	if n.settings.Sequencer != nil {
		retainedEpochs = protocol.Uint64(n.settings.RetainedEpochs)
	}
	writer, err := openWriter(ctx, n.store, retainedEpochs)
	if err != nil {
		return nil, unusableStoreError{err}
	}
	n.revocations, err = loadRevocations(n.store)
	if err := errors.Join(err, n.store.initializeCopied(), n.store.saveShape()); err != nil {
		return nil, err
	}
	n.disagreements = newDisagreements(n.runtime)
	var hasLogMismatch bool
	if err := n.store.readJSON([]byte{prefixLogMismatch}, &hasLogMismatch); err != nil {
		return nil, err
	}
	n.disagreements.withLog.isActive.Store(hasLogMismatch)
	n.producer = &producer{
		store: n.store, logger: n.runtime.Logger, epochInterval: time.Duration(n.settings.EpochInterval),
	}
	if n.settings.Sequencer == nil {
		n.producer.epochLimit.Store(n.settings.EpochLimit)
		return writer, nil
	}
	if n.keys == nil { // The chain can be opened twice, and the ring's metrics must be registered once.
		if n.keys, err = keys.OpenRing(ctx, n.settings.Sequencer.Key, n.runtime); err != nil {
			return nil, err
		}
	}
	n.sealer, err = newSealer(n)
	return writer, err
}

func (n *node) serveChain(ctx context.Context, writer *writer, logFS vfs.FS) error {
	access := &chainAccess{store: n.store, withLog: n.disagreements.withLog, checkCanSettle: n.checkCanSettle}
	limit := newBandwidthLimit(n.settings.DownloadMbps)
	server, err := newGateway(n.settings, access, limit, n.revocations.GetSerials)
	if err != nil {
		return err
	}
	userListener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.settings.RPCListen)
	if err != nil {
		return err
	}
	defer userListener.Close()
	var peerListener net.Listener
	if replication := n.settings.Replication; replication != nil {
		peerListener, err = new(net.ListenConfig).Listen(ctx, "tcp", replication.Listen)
		if err != nil {
			return err
		}
		defer peerListener.Close()
	}
	// The log is opened last, because only its Run releases it.
	if err := n.openLog(logFS); err != nil {
		return err
	}
	access.log = n.log
	writer.log = n.log
	n.producer.log = n.log
	if n.sealer != nil {
		n.sealer.log = n.log // The metrics call checkCanSettle, which reads it.
	}
	n.syncErr.Store(&service.ErrStarting)
	n.runtime.SetReadiness(n.checkReadiness)
	registerMetrics(n.runtime.Registry, n.store, n.log, server)
	limit.registerMetric(n.runtime.Registry)
	n.runtime.Logger.Info("rollup node is serving", "address", userListener.Addr(), "block", n.store.GetHead().Number)

	tasks, ctx := errgroup.WithContext(ctx)
	var snapshots *snapshotLoader
	if n.sealer != nil {
		snapshots = &snapshotLoader{
			writer: writer, log: n.log, logger: n.runtime.Logger, startTime: time.Now(),
			getCertifiedOutput: n.sealer.getCertifiedOutput,
		}
		rebuilder := &epochRebuilder{store: n.store, logger: n.runtime.Logger, retainedEpochs: writer.retainedEpochs}
		tasks.Go(func() error { return rebuilder.run(ctx) })
		tasks.Go(func() error { return n.sealer.run(ctx) })
		tasks.Go(func() error { return n.sealer.watchReplicas(ctx) })
		tasks.Go(func() error { return n.sealer.confirmSeals(ctx) })
		tasks.Go(func() error { return n.sealer.followRevocations(ctx) })
	}
	tasks.Go(func() error { return n.log.Run(ctx, peerListener) })
	tasks.Go(func() error { return server.Serve(ctx, userListener) })
	tasks.Go(func() error { return writer.applyLog(ctx, snapshots, n.disagreements.withSequencer) })
	tasks.Go(func() error { return n.producer.produceBlocks(ctx) })
	tasks.Go(func() error { return n.producer.transferWhenStalled(ctx, n.checkCanSettle) })
	tasks.Go(func() error { return n.store.waitForDamage(ctx) })
	tasks.Go(func() error { return n.watchSync(ctx, access) })
	return tasks.Wait()
}

func (n *node) openLog(fs vfs.FS) (err error) {
	options := group.Options{
		DataDir: string(n.settings.DataDir), FS: fs, Logger: n.runtime.Logger, Chain: n.store,
		ChainHash:          computeChainHash(n.domain.GenesisHash, &n.settings.Chain),
		BlockWitnessLimit:  group.ComputeBlockWitnessLimit(n.domain.BlocksPerSegment),
		GetProductionLimit: n.producer.getLimit, GetRevokedCertificates: n.revocations.GetSerials,
		RefreshRevocations: func(context.Context) error { return nil },
	}
	if n.sealer != nil {
		options.RefreshRevocations = n.sealer.refreshRevocations
		options.GetSeals = n.sealer.seals.Load
		options.GetReportedBlock = n.sealer.reportedBlock.Load
		options.CheckAdmission = n.sealer.checkCanSettle
	}
	if replication := n.settings.Replication; replication != nil {
		options.Peers = replication.Peers
		options.Identity, err = replication.TLS.Load(pki.RoleRollup)
		if err != nil {
			return err
		}
		if name := options.Identity.Name; replication.Peers[name] == "" {
			return fmt.Errorf("replication.peers lacks %q, the name in the node's certificate", name)
		}
	}
	n.log, err = group.Open(options)
	return err
}

// watchSync checks that the node is current, and stores whether its chain differs from the group's.
func (n *node) watchSync(ctx context.Context, access *chainAccess) error {
	withLog := n.disagreements.withLog
	for ctx.Err() == nil {
		wasActive := withLog.isActive.Load()
		err := withLog.recordResult(access.compareWithGroup(ctx))
		if withLog.isActive.Load() != wasActive {
			if err := n.store.writeJSON(prefixLogMismatch, !wasActive); err != nil {
				return err
			}
		}
		n.syncErr.Store(&err)
		service.Sleep(ctx, pollInterval)
	}
	return nil
}

func (n *node) checkCanSettle() error {
	if n.sealer == nil {
		return nil
	}
	return n.sealer.checkCanSettle()
}

func (n *node) checkReadiness() error {
	err := cmp.Or(n.log.CheckReady(), *n.syncErr.Load())
	if n.sealer == nil {
		return err
	}
	return cmp.Or(err, n.sealer.poller.CheckReadiness())
}
