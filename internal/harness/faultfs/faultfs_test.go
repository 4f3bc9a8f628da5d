package faultfs

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

// testDisk is a file system whose root is the working directory.
type testDisk struct {
	*FS
	t *testing.T
}

const testJournal = "../journal"

func newTestDisk(t *testing.T) testDisk {
	root := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(root, directoryMode))
	t.Chdir(root)
	require.NoError(t, os.WriteFile("initial", []byte("initial"), fileMode))
	return openTestDisk(t)
}

func openTestDisk(t *testing.T) testDisk {
	fileSystem, err := Open(".", testJournal)
	require.NoError(t, err)
	return testDisk{fileSystem, t}
}

func (d testDisk) writeAt(name, content string, offset int64) vfs.File {
	output, err := d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, output.Close()) })
	_, err = output.WriteAt([]byte(content), offset)
	require.NoError(d.t, err)
	return output
}

func (d testDisk) syncDirectory(name string) {
	handle, err := d.OpenDir(name)
	require.NoError(d.t, err)
	require.NoError(d.t, handle.Sync())
	require.NoError(d.t, handle.Close())
}

func (d testDisk) readAfterPowerLoss(random *rand.Rand) map[string]string {
	require.NoError(d.t, DropUnsynced(".", testJournal, random))
	contents := map[string]string{}
	require.NoError(d.t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestPowerLossDropsUnsyncedWritesOfEarlierProcesses(t *testing.T) {
	disk := newTestDisk(t)
	require.NoError(t, disk.writeAt("initial", "IN", 0).SyncData())
	_, err := disk.writeAt("initial", "overwritten", 1).SyncTo(12)
	require.NoError(t, err)

	disk = openTestDisk(t)
	content, err := os.ReadFile("initial")
	require.NoError(t, err)
	require.Equal(t, "Ioverwritten", string(content))
	disk.writeAt("initial", "sparse", 100)
	require.Equal(t, map[string]string{"initial": "INitial"}, disk.readAfterPowerLoss(nil))
}

func TestRemovedFileKeepsItsContentUntilItIsClosedAndItsDirectoryIsSynced(t *testing.T) {
	disk := newTestDisk(t)
	require.NoError(t, disk.MkdirAll("other", directoryMode))
	require.NoError(t, os.WriteFile("open", []byte("open"), fileMode))
	open, err := disk.Open("open")
	require.NoError(t, err)
	require.NoError(t, disk.Remove("open"))
	require.NoError(t, disk.Remove("initial"))
	readTrashAfterSync := func(directory string) (contents []string) {
		disk.syncDirectory(directory)
		paths, err := filepath.Glob(testJournal + "/trash-*")
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents = append(contents, string(content))
		}
		return contents
	}
	require.ElementsMatch(t, []string{"initial", "open"}, readTrashAfterSync("other"))
	require.ElementsMatch(t, []string{"", "open"}, readTrashAfterSync("."))
	require.NoError(t, open.Close())
	require.ElementsMatch(t, []string{"", ""}, readTrashAfterSync("."))
}

func TestDirectoryChangesNeedADirectorySync(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(testDisk) error
		expected map[string]string
	}{
		"create": {
			func(d testDisk) error { return d.writeAt("new", "new", 0).Sync() },
			map[string]string{"initial": "initial", "new": "new"},
		},
		"remove": {func(d testDisk) error { return d.RemoveAll("initial") }, map[string]string{}},
		"rename": {func(d testDisk) error { return d.Rename("initial", "new") }, map[string]string{"new": "initial"}},
		"replace with an unsynced file": {func(d testDisk) error {
			d.writeAt("new", "new", 0)
			return d.Rename("new", "initial")
		}, map[string]string{"initial": ""}},
		"move to a subdirectory": {func(d testDisk) error {
			require.NoError(d.t, d.MkdirAll("child", directoryMode))
			defer d.syncDirectory("child")
			return d.Rename("initial", "child/new")
		}, map[string]string{"child/new": "initial"}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newTestDisk(t)
			require.NoError(t, test.change(disk))
			require.Equal(t, map[string]string{"initial": "initial"}, disk.readAfterPowerLoss(nil))

			disk = openTestDisk(t)
			require.NoError(t, test.change(disk))
			disk.syncDirectory(".")
			require.Equal(t, test.expected, disk.readAfterPowerLoss(nil))
		})
	}
}

func TestSyncedFileKeepsItsIdentity(t *testing.T) {
	disk := newTestDisk(t)
	require.NoError(t, disk.writeAt("marker", "", 0).Sync())
	disk.syncDirectory(".")
	before, err := os.Stat("marker")
	require.NoError(t, err)
	require.NoError(t, DropUnsynced(".", testJournal, nil))
	after, err := os.Stat("marker")
	require.NoError(t, err)
	require.Equal(t, before.Sys(), after.Sys())
}

func TestTornWriteKeepsWholeSectors(t *testing.T) {
	disk := newTestDisk(t)
	oldSector, newSector := strings.Repeat("o", sectorSize), strings.Repeat("n", sectorSize)
	require.NoError(t, disk.writeAt("initial", strings.Repeat(oldSector, 64), 0).Sync())
	disk.writeAt("initial", strings.Repeat(newSector, 128), 0)
	content := disk.readAfterPowerLoss(rand.New(rand.NewPCG(1, 1)))["initial"]
	sectors := strings.NewReplacer(oldSector, "O", newSector, "N").Replace(content)
	require.Regexp(t, `^[ON]{64}N*$`, sectors)
	require.Contains(t, sectors, "ONO")
}

func TestPebbleStoreSurvivesUnsyncedRemoval(t *testing.T) {
	disk := newTestDisk(t)
	database, err := pebble.Open("store", &pebble.Options{FS: disk.FS})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.Sync))
	require.NoError(t, database.Close())
	require.NoError(t, disk.RemoveAll("store"))
	require.NoError(t, DropUnsynced(".", testJournal, nil))

	database, err = pebble.Open("store", &pebble.Options{FS: openTestDisk(t).FS})
	require.NoError(t, err)
	value, closer, err := database.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.NoError(t, closer.Close())
	require.NoError(t, database.Close())
}

func TestFullDiskRefusesWrites(t *testing.T) {
	disk := newTestDisk(t)
	output := disk.writeAt("initial", "", 0)
	disk.SetConditions(Conditions{Full: true})
	_, err := output.Write([]byte("data"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = disk.Create("new", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestStalledDiskBlocksSync(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		disk := newTestDisk(t)
		disk.SetConditions(Conditions{Stalled: true})
		time.AfterFunc(time.Minute, func() { disk.SetConditions(Conditions{SyncLatency: time.Second}) })
		startTime := time.Now()
		require.NoError(t, disk.writeAt("initial", "data", 0).Sync())
		require.Equal(t, time.Minute+time.Second, time.Since(startTime))
	})
}

func FuzzDecodeUndoRecords(f *testing.F) {
	f.Add(append(make([]byte, undoHeaderSize-1), 1, 'x', 0))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decodedLength := 0
		for _, record := range decodeUndoRecords(encoded) {
			decodedLength += undoHeaderSize + len(record.content)
		}
		require.LessOrEqual(t, decodedLength, len(encoded))
	})
}
