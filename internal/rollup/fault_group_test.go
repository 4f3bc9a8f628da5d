package rollup_test

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/rollup/rolluptest"
)

// faultGroup is a testGroup with simulated disks, and a proxy for the connections of each node to each other one.
type faultGroup struct {
	*testGroup
	disks map[*member]*simulatedDisk
	links []*link
	// backups holds each node's files as of its last power loss.
	backups map[*member]directoryBackup
	// suspect is the last node that has lost its directory.
	suspect *member
	// powerPhase rises at the start and at the end of a power cut. While it is odd, disks report false syncs.
	powerPhase atomic.Uint64
}

type link struct {
	caller, server *member
	proxy          *tcpproxy.Proxy
}

type directoryBackup struct {
	path    string
	chainFS *vfs.MemFS
}

func (l *link) openProxy(t *testing.T) {
	var err error
	address := l.caller.Config.Replication.Peers[l.server.name]
	l.proxy, err = tcpproxy.Listen(address, l.server.Config.Replication.Listen)
	require.NoError(t, err)
}

func startFaultGroup(t *testing.T, first *rolluptest.Node, size int) *faultGroup {
	g := &faultGroup{
		testGroup: newGroup(t, first, size),
		disks:     map[*member]*simulatedDisk{}, backups: map[*member]directoryBackup{},
	}
	for _, caller := range g.members {
		g.disks[caller] = attachSimulatedDisk(t, caller.Node)
		peers := maps.Clone(caller.Config.Replication.Peers)
		caller.Config.Replication.Peers = peers
		for _, server := range g.members {
			if server != caller {
				peers[server.name] = rolluptest.FindFreeAddress(t)
				added := &link{caller: caller, server: server}
				added.openProxy(t)
				t.Cleanup(func() { _ = added.proxy.Close() })
				g.links = append(g.links, added)
			}
		}
	}
	g.startReady(g.members...)
	return g
}

func (g *faultGroup) removeFaults() {
	for _, l := range g.links {
		l.proxy.SetBlocked(false)
		l.proxy.SetDelay(0)
	}
	for _, disk := range g.disks {
		disk.logFS.SetConditions(faultfs.Conditions{})
	}
}

// losePower leaves members stopped. Their links are closed first, so that no peer learns of a false sync.
func (g *faultGroup) losePower(random *rand.Rand, members ...*member) {
	g.powerPhase.Add(1)
	defer g.powerPhase.Add(1)
	for _, l := range g.links {
		if slices.Contains(members, l.caller) || slices.Contains(members, l.server) {
			require.NoError(g.t, l.proxy.Close())
			defer l.openProxy(g.t)
		}
	}
	for _, m := range members {
		g.disks[m].cutPower(random)
		g.disks[m].logFS.SetConditions(faultfs.Conditions{})
	}
	for _, m := range members {
		m.stop()
		g.disks[m].restorePower()
		g.backups[m] = directoryBackup{copyDirectory(g.t, m), g.disks[m].chainFS.CrashClone(vfs.CrashCloneCfg{})}
	}
}

// loseDirectory restarts m with an old, damaged or empty directory. Only a minority may lose its data, so the last
// such node takes the place of m until it is ready.
func (g *faultGroup) loseDirectory(random *rand.Rand, m *member) (description string) {
	if g.suspect != nil && g.suspect.runtime.CheckReadiness() != nil {
		m = g.suspect
	}
	g.suspect = m
	backup, hasBackup := g.backups[m]
	kind := random.IntN(3)
	g.losePower(nil, m)
	defer g.startNodes(m)
	segments, err := filepath.Glob(filepath.Join(g.disks[m].logDirectory, "generation-*", "log", "*"))
	require.NoError(g.t, err)
	switch {
	case kind == 0 && hasBackup:
		restoreDirectory(g.t, m, backup.path)
		g.disks[m].chainFS = backup.chainFS
		g.disks[m].openLogFS()
		return "old directory of " + m.name
	case kind == 1 && len(segments) > 0:
		path := segments[random.IntN(len(segments))]
		content, err := os.ReadFile(path)
		require.NoError(g.t, err)
		if len(content) > 0 {
			content[random.IntN(len(content))] ^= 1
		}
		require.NoError(g.t, os.WriteFile(path, content, 0o600))
		return "damaged log of " + m.name
	}
	restoreDirectory(g.t, m, g.t.TempDir())
	g.disks[m] = attachSimulatedDisk(g.t, m.Node)
	return "empty directory of " + m.name
}

// newLightNode is newPacedNode with less work, for large groups under the race detector.
func newLightNode(t *testing.T) *rolluptest.Node {
	node := newPacedNode(t)
	node.Config.EpochInterval *= 8
	return node
}
