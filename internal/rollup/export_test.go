package rollup

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/platform/datadir"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

var RunNode = runNode

// CreateDataDirectory pins an empty data_dir, so that a test can add files before the first start.
func CreateDataDirectory(settings *Config, domain *protocol.Domain) error {
	lock, err := datadir.OpenAndMigrate(string(settings.DataDir), newPin(domain), nil)
	if err != nil {
		return err
	}
	return lock.Close()
}

func MakeLastBlockKey(epoch protocol.Uint64) []byte { return makeKey(prefixLastBlock, epoch) }

// PruneEpochs prunes the store of a stopped node like arbiter 3, which kept no checkpoints.
func PruneEpochs(settings *Config, domain *protocol.Domain, lastEpoch protocol.Uint64) error {
	s, err := openStore(vfs.Default, string(settings.DataDir), &domain.Genesis, &settings.Chain)
	if err != nil {
		return err
	}
	for _, prefix := range []byte{prefixEpoch, prefixCheckpoints} {
		err = errors.Join(err, s.db.DeleteRange(makeKey(prefix, 1), makeKey(prefix, lastEpoch+1), pebble.Sync))
	}
	return errors.Join(err, s.close())
}

// SnapshotInstaller installs the certified snapshot from the first of the members' readers.
type SnapshotInstaller func(readers ...group.ValueReader) error

// useEmptyNode opens the chain and the input log of a node, but starts none of its tasks. use must run the log.
func useEmptyNode(
	ctx context.Context, settings *Config, domain *protocol.Domain, runtime *service.Runtime,
	use func(*node, *writer) error,
) (err error) {
	n := &node{settings: settings, runtime: runtime, domain: domain}
	n.store, err = openStore(vfs.Default, string(settings.DataDir), &domain.Genesis, &settings.Chain)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.close()) }()
	writer, err := n.openChain(ctx)
	if err != nil {
		return err
	}
	if err := n.openLog(vfs.Default); err != nil {
		return err
	}
	writer.log = n.log
	if n.sealer != nil {
		n.sealer.log = n.log
	}
	return use(n, writer)
}

// UseSnapshotInstaller runs only the input log of an empty node, and calls use with the reader of the named member.
func UseSnapshotInstaller(
	ctx context.Context, settings *Config, domain *protocol.Domain, runtime *service.Runtime, memberName string,
	use func(group.ValueReader, SnapshotInstaller),
) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.Replication.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	return useEmptyNode(ctx, settings, domain, runtime, func(n *node, writer *writer) error {
		var task sync.WaitGroup
		defer task.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		task.Go(func() { _ = n.log.Run(ctx, listener) })
		target, err := n.sealer.getCertifiedOutput(ctx)
		if err != nil {
			return err
		}
		err = service.WaitUntil(ctx, commitInterval, func() error {
			_, err := n.log.ReadInputs(target.block, target.block)
			return err
		})
		if err != nil {
			return err
		}
		use(n.log.ListValueReaders()[memberName], func(readers ...group.ValueReader) error {
			var members []snapshotSource
			for _, reader := range readers {
				members = append(members, snapshotSource{memberName, reader})
			}
			return writer.installSnapshot(ctx, readers[0], members, target)
		})
		return nil
	})
}

// CheckSealsWithoutLeader compares an empty node, whose log has not started, with a seal of epoch 1.
func CheckSealsWithoutLeader(
	ctx context.Context, settings *Config, domain *protocol.Domain, runtime *service.Runtime,
) error {
	return useEmptyNode(ctx, settings, domain, runtime, func(n *node, _ *writer) error {
		err := (&sealer{domain: domain, log: n.log, sealedEpoch: 1}).checkSeals(ctx)
		ctx, cancel := context.WithCancel(ctx)
		cancel()
		return errors.Join(err, n.log.Run(ctx, nil))
	})
}
