package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
)

func copyWithoutSync(target vfs.FS, sourcePath, targetPath string) error {
	source := os.DirFS(sourcePath)
	return fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(targetPath, name)
		if err != nil || entry.IsDir() {
			return errors.Join(err, target.MkdirAll(path, 0o700))
		}
		file, err := target.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		content, readErr := fs.ReadFile(source, name)
		_, err = file.Write(content)
		return errors.Join(readErr, err, file.Close())
	})
}

func TestUnsyncedCopyOfANewDirectorySurvivesAPowerLoss(t *testing.T) {
	source := newFixture(t)
	source.close()
	f := &fixture{TB: t, path: t.TempDir()}
	defer f.close()
	journalPath := filepath.Join(t.TempDir(), "journal")
	disk, err := faultfs.Open(f.path, journalPath)
	require.NoError(t, err)
	require.NoError(t, copyWithoutSync(disk, source.path, f.path))
	f.directory, err = OpenDirectory(disk, f.path)
	require.NoError(t, err)
	f.openStore()
	require.NoError(t, f.directory.Update(func(*Manifest) {}))
	acknowledged := f.commit([]byte("acknowledged"), func(*State) {})
	disk.CutPower()
	f.close()
	require.NoError(t, faultfs.DropUnsynced(f.path, journalPath, nil))

	f.openDirectory()
	f.openStore()
	lastIndex, _ := f.store.Log.LastIndex()
	require.Equal(t, acknowledged.Index, lastIndex)
}

// A power loss reverts the bounds, and can revert the last rename of the sync marker.
func TestDamagedTailIsDistinguishedFromATornWrite(t *testing.T) {
	data := bytes.Repeat([]byte("acknowledged"), 210)
	flipBit := func(segment []byte) { segment[1000] ^= 1 }
	// Two records of 40 bytes start a segment, and a checksum precedes the length.
	flipLength := func(segment []byte) { segment[2*40+4] ^= 1 }
	clearSector := func(segment []byte) { clear(segment[512:1024]) }
	for name, test := range map[string]struct {
		alter           func(segment []byte)
		isMarkerCurrent bool
		expected        error
	}{
		"flipped bit before the marker":   {flipBit, true, ErrDamaged},
		"zeroed sector before the marker": {clearSector, true, ErrDamaged},
		"flipped bit after the marker":    {flipBit, false, ErrDamaged},
		"wrong length after the marker":   {flipLength, false, ErrDamaged},
		"unwritten sector":                {clearSector, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			marker, err := f.store.OpenSyncMarker()
			require.NoError(t, err)
			boundsPath := f.findFiles("*/log/bounds")[0]
			bounds, err := os.ReadFile(boundsPath)
			require.NoError(t, err)
			f.commit(data, func(*State) {})
			if test.isMarkerCurrent {
				require.NoError(t, marker.RecordSync())
			}
			f.closeStore()
			segmentPath := slices.Max(f.findFiles("*/log/*.segment"))
			segment, err := os.ReadFile(segmentPath)
			require.NoError(t, err)
			test.alter(segment)
			require.NoError(t, os.WriteFile(segmentPath, segment, 0o600))
			require.NoError(t, os.WriteFile(boundsPath, bounds, 0o600))

			if f.store, err = f.directory.OpenStore(); err == nil {
				_, err = f.store.OpenSyncMarker()
			}
			require.ErrorIs(t, err, test.expected)
		})
	}
}
