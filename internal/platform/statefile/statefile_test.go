package statefile

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

type record struct {
	Epoch int    `json:"epoch"`
	Note  string `json:"note,omitempty"`
}

func requireValue[T any](t *testing.T, file File[T], expected T) {
	t.Helper()
	actual, err := file.LoadValue()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func requireRoundTrip[T any](t *testing.T, value T) {
	t.Helper()
	file := File[T]{FS: vfs.NewMem(), Path: "state"}
	requireValue(t, file, *new(T))
	require.NoError(t, file.SaveValue(value))
	requireValue(t, file, value)
	file.OmitsChecksum = true
	require.NoError(t, file.SaveValue(value))
	requireValue(t, file, value)
}

func TestEveryKindOfValueLoadsWithAndWithoutAChecksum(t *testing.T) {
	requireRoundTrip(t, record{Epoch: 7, Note: checksumPrefix})
	requireRoundTrip(t, &record{Epoch: 7})
	requireRoundTrip(t, (*record)(nil))
	requireRoundTrip(t, map[int]string{1: "a"})
	requireRoundTrip(t, map[int]string{})
	requireRoundTrip(t, []string{"a", "b"})
	requireRoundTrip(t, versionPrefix)
}

// A devnet and a restore of arbiter 4 wrote these files.
func TestFilesOfArbiter4KeepTheirValues(t *testing.T) {
	paths, err := filepath.Glob("testdata/release4/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		requireValue(t, File[json.RawMessage]{Path: path}, content)
		requireRoundTrip(t, json.RawMessage(content))
	}
}

func TestStoredBytesAndMode(t *testing.T) {
	file := File[record]{Path: filepath.Join(t.TempDir(), "state.json")}
	for _, write := range []func(record) error{file.SaveValue, file.OverwriteValue} {
		require.NoError(t, write(record{Epoch: 7}))
		content, err := os.ReadFile(file.Path)
		require.NoError(t, err)
		require.Contains(t, string(content), `{"stateVersion":1,"epoch":7,"stateChecksum":"a063ec12"}`)
		info, err := os.Stat(file.Path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
		require.NoError(t, file.Remove())
		require.NoFileExists(t, file.Path)
	}
	require.NoError(t, file.Remove())
}

func TestEveryChangedByteAndTruncationIsDamage(t *testing.T) {
	intact, err := File[record]{}.encodeValue(record{Epoch: 7, Note: "note"})
	require.NoError(t, err)
	for index := range intact {
		require.ErrorIs(t, decodeValue(intact[:index], 1, &record{}), ErrDamaged)
		for mask := 1; mask < 256; mask++ {
			damaged := bytes.Clone(intact)
			damaged[index] ^= byte(mask)
			require.ErrorIs(t, decodeValue(damaged, 1, &record{}), ErrDamaged, "%q", damaged)
		}
	}
}

func TestPoliciesForUnusableFiles(t *testing.T) {
	newer, err := File[record]{Version: 3}.encodeValue(record{Epoch: 7})
	require.NoError(t, err)
	for content, expectedError := range map[string]string{
		`{"epoch":7,"note":1}`: "; delete it",
		string(newer):          "read state: format version is 3, but this program reads up to version 2",
	} {
		for _, policy := range []Policy{Refuse, RecoverFromPeers, Recompute} {
			var log bytes.Buffer
			file := File[record]{
				FS: vfs.NewMem(), Path: "state", Version: 2, OnDamage: policy, Remedy: "delete it",
				Logger: slog.New(slog.NewTextHandler(&log, nil)),
			}
			require.NoError(t, WriteSyncedFile(file.FS, file.Path, []byte(content)))
			value, err := file.LoadValue()
			require.Zero(t, value)
			if policy == Recompute {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
			}
			if policy != Refuse {
				require.Contains(t, log.String(), expectedError)
			}
			remaining, err := readFile(file.FS, file.Path)
			require.NoError(t, err)
			require.Equal(t, content, string(remaining))
		}
	}
}

func TestReadErrorIsNotAbsence(t *testing.T) {
	_, err := File[record]{FS: errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected), Path: "state"}.LoadValue()
	require.ErrorIs(t, err, ErrDamaged)
}

func TestErrorAndPowerLossAtEveryOperationLeaveTheOldOrTheNewValue(t *testing.T) {
	oldValue, newValue := record{Epoch: 1}, record{Epoch: 2}
	for operationIndex := int32(0); ; operationIndex++ {
		memory := vfs.NewCrashableMem()
		require.NoError(t, File[record]{FS: memory, Path: "/state"}.SaveValue(oldValue))
		faulty := errorfs.Wrap(memory, errorfs.ErrInjected.If(errorfs.OnIndex(operationIndex)))
		saveError := File[record]{FS: faulty, Path: "/state"}.SaveValue(newValue)
		names, err := memory.List("/")
		require.NoError(t, err)
		require.Equal(t, []string{"state"}, names)
		restarted := File[record]{FS: memory.CrashClone(vfs.CrashCloneCfg{}), Path: "/state"}
		if saveError == nil {
			require.Greater(t, operationIndex, int32(4), "the operations bypass FS")
			requireValue(t, restarted, newValue)
			return
		}
		requireValue(t, restarted, oldValue)
	}
}

func TestOverwriteValueCoversLongerContent(t *testing.T) {
	file := File[record]{FS: vfs.NewMem(), Path: "state"}
	for _, value := range []record{{Note: "a long note"}, {Epoch: 1}, {Note: "a much longer note"}} {
		require.NoError(t, file.OverwriteValue(value))
		requireValue(t, file, value)
	}
}

func TestQuarantineIsDurableAndOverwritesNothing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	for index, expectedPath := range []string{"/damaged", "/damaged-2", "/damaged-3"} {
		require.NoError(t, File[int]{FS: memory, Path: "/state"}.SaveValue(index+1))
		path, err := Quarantine(memory, "/state", "damaged")
		require.NoError(t, err)
		require.Equal(t, expectedPath, path)
		memory = memory.CrashClone(vfs.CrashCloneCfg{})
		requireValue(t, File[int]{FS: memory, Path: path}, index+1)
		requireValue(t, File[int]{FS: memory, Path: "/state"}, 0)
	}
}
