package node

import (
	"context"
	"time"

	"arbiter/internal/node/archive"
	"arbiter/internal/node/replica"
	"arbiter/internal/platform/service"
)

// startArchive runs the archive's writer, if archive_url is set. The returned context ends after ctx, once the writer
// has copied the last entries or archive.ShutdownTimeout has passed, because a directory's I/O can block without end.
func (c *Config) startArchive(ctx context.Context, member *replica.Replica, runtime *service.Runtime) context.Context {
	if c.ArchiveURL == "" {
		return ctx
	}
	writer := archive.NewWriter(archive.Options{
		URL: c.ArchiveURL, GenesisHash: member.Domain().GenesisHash, GetView: member.GetArchiveView,
		SnapshotInterval: time.Duration(c.ArchiveSnapshotInterval), Logger: runtime.Logger,
	})
	writer.RegisterMetrics(runtime.Registry)
	replicaContext, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(archive.ShutdownTimeout, stopReplica) })
	go func() {
		defer stopReplica()
		writer.Run(ctx)
	}()
	return replicaContext
}
