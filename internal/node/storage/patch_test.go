package storage

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// newFixtureWith stores the values of 1,000 bytes and more as bodies in the log.
func newFixtureWith(t *testing.T, pairs map[string]string) *fixture {
	f := newFixture(t)
	keys, data := slices.Sorted(maps.Keys(pairs)), []byte{0}
	for _, key := range keys {
		data = append(data, pairs[key]...)
	}
	f.commit(data, func(state *State) {
		offset := 1
		for _, key := range keys {
			if value := []byte(pairs[key]); len(value) >= 1000 {
				state.SetBodyAt([]byte(key), value, offset)
			} else {
				state.Set([]byte(key), value)
			}
			offset += len(pairs[key])
		}
	})
	require.NoError(t, f.store.db.waitForCommits().Flush())
	return f
}

func generateText(random *rand.Rand, size int) string {
	text := make([]byte, size)
	for index := range text {
		text[index] = byte(random.Uint32())
	}
	return string(text)
}

// addPairs adds count pairs with random keys to the table.
func addPairs(pairs map[string]string, random *rand.Rand, table string, count, valueSize int) {
	for range count {
		pairs[table+generateText(random, 8)] = generateText(random, valueSize)
	}
}

// limitedConn ends its input after limit bytes, and counts them.
type limitedConn struct {
	net.Conn
	input io.LimitedReader
}

func (c *limitedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// pullPatch gives the closed store of f the state of source, unless that takes over limit bytes.
func (f *fixture) pullPatch(source *fixture, limit int64) (receivedSize int64, err error) {
	near, far := net.Pipe()
	var serving sync.WaitGroup
	defer serving.Wait()
	defer near.Close()
	serving.Go(func() { _ = source.store.ServePatch(far, protocol.Hash{}) })
	stream := &limitedConn{near, io.LimitedReader{R: near, N: limit}}
	header, err := ReadSnapshotHeader(stream)
	require.NoError(f, err)
	staging, err := f.directory.StagePatch(f.Context(), header, stream)
	if err == nil {
		err = staging.Commit(raftlog.HardState{Term: 1}, func(*Manifest) {})
	}
	return limit - stream.input.N, err
}

// requirePatch returns the bytes that f received.
func (f *fixture) requirePatch(source *fixture) int64 {
	f.closeStore()
	receivedSize, err := f.pullPatch(source, math.MaxInt64)
	require.NoError(f, err)
	f.requireStateOf(source)
	return receivedSize
}

func (f *fixture) requireStateOf(source *fixture) {
	f.directory.isVerified.Store(false)
	f.openStore()
	expected, actual := source.readPairs(), f.readPairs()
	require.Equal(f, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
	require.True(f, maps.Equal(expected, actual))
	require.Equal(f, source.store.state.Position(), f.store.state.Position())
	require.NoError(f, f.store.VerifyState(f.Context()))
	require.Len(f, f.findFiles(generationPrefix+"*"), 1)
}

func TestPatchTurnsAnyBaseIntoTheSnapshot(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Short keys from a small alphabet are often equal, adjacent, or prefixes of each other.
		generatePairs := func() map[string]string {
			pairs := map[string]string{}
			for range random.IntN(3) * random.IntN(60) {
				key := make([]byte, random.IntN(4))
				for index := range key {
					key[index] = "\x00\x01a\xff"[random.IntN(4)]
				}
				pairs[string(key)] = []string{"", "x", string(bytes.Repeat(key, 40_000))}[random.IntN(3)]
			}
			return pairs
		}
		newFixtureWith(t, generatePairs()).requirePatch(newFixtureWith(t, generatePairs()))
	}
}

func TestPatchHasOnlyThePairsThatTheBaseLacks(t *testing.T) {
	random, pairs := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	addPairs(pairs, random, "b", 3000, 2000)
	addPairs(pairs, random, "h", 3*rangePairCount, 8)
	receiver := newFixtureWith(t, pairs)
	lackingSize := 0
	for index, key := range slices.Sorted(maps.Keys(pairs)) {
		switch index % 100 {
		case 0:
			delete(pairs, key)
		case 30, 60:
			key += "new"[:index%100/60]
			pairs[key] = generateText(random, 50)
			lackingSize += len(key) + len(pairs[key])
		}
	}
	source := newFixtureWith(t, pairs)
	require.InEpsilon(t, 1.125*float64(lackingSize), receiver.requirePatch(source), 0.125)
	require.Less(t, receiver.requirePatch(source), int64(2000))
}

func TestPatchedStateOutlivesTheSegmentsOfItsBase(t *testing.T) {
	random, pairs := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	addPairs(pairs, random, "b", 10, 2000)
	receiver, source := newFixtureWith(t, pairs), newFixtureWith(t, pairs)
	receiver.requirePatch(source)
	require.Len(t, receiver.findFiles("generation-*/log/*.segment"), 2)
	require.NoError(t, Catch(func() { (&maintainer{Store: receiver.store}).reclaimSegments(t.Context()) }))
	require.Len(t, receiver.findFiles("generation-*/log/*.segment"), 1)
	receiver.closeStore()
	receiver.requireStateOf(source)
}

func TestInterruptedPatchResumesAfterAPowerLoss(t *testing.T) {
	const stepSize, stepCount = 3 << 20, 4
	random, pairs := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	addPairs(pairs, random, "b", 100, 2000)
	receiver, previous := newFixtureWith(t, pairs), maps.Clone(pairs)
	for _, table := range []string{"b", "c"} {
		addPairs(pairs, random, table, stepCount*stepSize/2/2500, 2000)
	}
	source := newFixtureWith(t, pairs)
	for step := 1; ; step++ {
		require.LessOrEqual(t, step, stepCount)
		receiver.close()
		journalPath := filepath.Join(t.TempDir(), "journal")
		fs, err := faultfs.Open(receiver.path, journalPath)
		require.NoError(t, err)
		receiver.directory, err = OpenDirectory(fs, receiver.path)
		require.NoError(t, err)
		_, patchErr := receiver.pullPatch(source, stepSize)
		receiver.close()
		require.NoError(t, faultfs.DropUnsynced(receiver.path, journalPath, random))
		receiver.openDirectory()
		if patchErr == nil {
			require.Equal(t, stepCount, step)
			require.NoError(t, receiver.directory.DiscardStaging()) // The power loss has restored the base.
			break
		}
		receiver.openStore()
		require.True(t, maps.Equal(previous, receiver.readPairs()))
	}
	receiver.requireStateOf(source)
}

func TestDiscardStagingKeepsTheCurrentGeneration(t *testing.T) {
	pairs := map[string]string{"key": generateText(rand.New(rand.NewPCG(1, 0)), 2000)}
	receiver := newFixtureWith(t, pairs)
	receiver.closeStore()
	_, err := receiver.pullPatch(newFixtureWith(t, map[string]string{"other": pairs["key"]}), 1000)
	require.Error(t, err)
	require.Len(t, receiver.findFiles(generationPrefix+"*"), 2)
	require.NoError(t, receiver.directory.DiscardStaging())
	require.Len(t, receiver.findFiles(generationPrefix+"*"), 1)
	receiver.openStore()
	require.Equal(t, pairs, receiver.readPairs())
}

// Each damaged byte is either found or irrelevant.
func TestDamagedBaseIsReplacedByTheSecondPatch(t *testing.T) {
	random, pairs := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	addPairs(pairs, random, "b", 10, 2000)
	addPairs(pairs, random, "h", 1000, 8)
	source := newFixtureWith(t, pairs)
	for _, pattern := range []string{"state/*.sst", "state/MANIFEST-*", "log/*.segment"} {
		for _, percent := range []int{0, 50, 90, 95, 99} {
			receiver := newFixtureWith(t, pairs)
			receiver.closeStore()
			for _, path := range receiver.findFiles("generation-*/" + pattern) {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				content[len(content)*percent/100]++
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			if _, err := receiver.pullPatch(source, math.MaxInt64); err != nil {
				receiver.requirePatch(source)
			} else {
				receiver.requireStateOf(source)
			}
		}
	}
}

// scriptedStream reads input once the receiver has sent all of its requests.
type scriptedStream struct {
	input     io.Reader
	requested chan struct{}
}

func (s scriptedStream) Read(buffer []byte) (int, error) {
	<-s.requested
	return s.input.Read(buffer)
}

func (s scriptedStream) Write(data []byte) (int, error) {
	if len(data) == record.HeaderSize {
		close(s.requested)
	}
	return len(data), nil
}

func (scriptedStream) Close() error { return nil }

func TestMalformedPatchIsRefused(t *testing.T) {
	compared := func(next operation) []byte { return next.appendTo([]byte{byte(comparedPipeline)}) }
	for name, answers := range map[string][][]byte{
		"an early end":            {{byte(gapPipeline)}, {byte(comparedPipeline)}, {}},
		"an unknown pipeline":     {{byte(pipelineCount)}},
		"an answer too many":      {{byte(comparedPipeline)}, {byte(comparedPipeline)}},
		"a truncated operation":   {{byte(comparedPipeline), 0, 9}},
		"a key outside the range": {compared(operation{key: []byte("z")})},
		"too many kept pairs":     {compared(operation{firstKept: 1, keptCount: math.MaxUint64})},
		"a pair kept twice":       {compared(operation{keptCount: 1}), compared(operation{keptCount: 1})},
	} {
		f := newFixtureWith(t, map[string]string{"key": "value"})
		f.closeStore()
		var input []byte
		for _, answer := range answers {
			input = record.Append(input, answer)
		}
		stream := scriptedStream{bytes.NewReader(input), make(chan struct{})}
		_, err := f.directory.StagePatch(t.Context(), Snapshot{}, stream)
		require.ErrorIs(t, err, errMalformedPatch, name)
		f.openStore()
		require.Equal(t, map[string]string{"key": "value"}, f.readPairs(), name)
	}
}

func TestMalformedRequestDoesNotFailTheSource(t *testing.T) {
	source := newFixtureWith(t, map[string]string{"key": "value"})
	key := record.Append(nil, make([]byte, fingerprintKeySize))
	for name, keys := range map[string]keyRange{
		"before the state": {clusterKey, stateRange.upper},
		"after the state":  {stateRange.lower, []byte("z")},
		"too long":         {stateRange.lower, bytes.Repeat([]byte("s"), maxGapRequestSize)},
		"descending":       {[]byte("sb"), []byte("sa")},
	} {
		stream := struct {
			io.ReadCloser
			io.Writer
		}{io.NopCloser(bytes.NewReader(slices.Concat(key, (&rangeRequest{keyRange: keys}).encodeRecord()))), io.Discard}
		require.ErrorIs(t, source.store.ServePatch(stream, protocol.Hash{}), errMalformedPatch, name)
		require.Len(t, source.readPairs(), 1, name)
	}
}

// linklessFS is a file system without hard links.
type linklessFS struct{ vfs.FS }

func (linklessFS) Link(string, string) error { return errors.ErrUnsupported }

func TestPatchNeedsNoHardLinks(t *testing.T) {
	pairs := map[string]string{}
	addPairs(pairs, rand.New(rand.NewPCG(1, 0)), "b", 10, 2000)
	receiver := newFixtureWith(t, pairs)
	receiver.directory.fs = linklessFS{receiver.directory.fs}
	require.Less(t, receiver.requirePatch(newFixtureWith(t, pairs)), int64(2000))
}
