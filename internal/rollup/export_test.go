package rollup

import (
	"context"
	"errors"
	"net"
	"sync"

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

// SnapshotInstaller installs the certified snapshot from the first of the members' readers.
type SnapshotInstaller func(readers ...group.ValueReader) error

// UseSnapshotInstaller runs only the input log of an empty node, and calls use with the reader of the named member.
func UseSnapshotInstaller(
	ctx context.Context, settings *Config, domain *protocol.Domain, runtime *service.Runtime, memberName string,
	use func(group.ValueReader, SnapshotInstaller),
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
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.Replication.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	target, err := n.sealer.getCertifiedOutput(ctx)
	if err := errors.Join(err, n.openLog(vfs.Default)); err != nil {
		return err
	}
	writer.log = n.log
	var task sync.WaitGroup
	defer task.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	task.Go(func() { _ = n.log.Run(ctx, listener) })
	for n.log.GetView().CommittedBlock < target.block {
		if !service.Sleep(ctx, commitInterval) {
			return ctx.Err()
		}
	}
	use(n.log.ListValueReaders()[memberName], func(readers ...group.ValueReader) error {
		var members []snapshotSource
		for _, reader := range readers {
			members = append(members, snapshotSource{memberName, reader})
		}
		return writer.installSnapshot(ctx, readers[0], members, target)
	})
	return nil
}
