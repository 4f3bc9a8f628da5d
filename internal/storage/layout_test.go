package storage

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkLayout commits entries of proposals with each layout in journal/log-storage.md. One operation is one proposal.
func BenchmarkLayout(b *testing.B) {
	for _, load := range []struct{ bodySize, batchCount int }{{2050, 32}, {115_330, 8}} {
		for _, layout := range []struct {
			name string
			open func(*testing.B) commitFunc
		}{
			{"pebble", func(b *testing.B) commitFunc { return openPebbleLayout(b, false) }},
			{"pebble-blobs", func(b *testing.B) commitFunc { return openPebbleLayout(b, true) }},
			{"segments-copy", func(b *testing.B) commitFunc { return openSegmentLayout(b, (*State).Set) }},
			{"segments-reference", func(b *testing.B) commitFunc { return openSegmentLayout(b, (*State).SetBody) }},
		} {
			b.Run(fmt.Sprint(load.bodySize, "/", layout.name), func(b *testing.B) {
				commit, data := layout.open(b), make([]byte, load.bodySize*load.batchCount)
				bodies := make([][]byte, load.batchCount)
				var before, after unix.Rusage
				require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
				b.ResetTimer()
				for range b.N / load.batchCount {
					for index := range bodies {
						bodies[index] = data[index*load.bodySize:][:load.bodySize]
						_, _ = rand.Read(bodies[index][:32])
					}
					commit(data, bodies)
				}
				require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
				b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(b.N*load.bodySize), "amplification")
			})
		}
	}
}

// commitFunc syncs data as a log entry, and saves each body under its first 32 bytes.
type commitFunc func(data []byte, bodies [][]byte)

func openSegmentLayout(b *testing.B, set func(*State, []byte, []byte)) commitFunc {
	f := newFixture(b)
	return func(data []byte, bodies [][]byte) {
		f.commit(data, func(state *State) {
			for _, body := range bodies {
				set(state, body[:32], body)
			}
		})
	}
}

func openPebbleLayout(b *testing.B, hasBlobs bool) commitFunc {
	open := func(hasWAL bool) *pebble.DB {
		options := newPebbleOptions(vfs.Default, func(err error) { b.Error(err) })
		options.DisableWAL, options.FormatMajorVersion = !hasWAL, pebble.FormatValueSeparation
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: hasBlobs, MinimumSize: 1024, MaxBlobReferenceDepth: 10}
		}
		db, err := pebble.Open(b.TempDir(), options)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, db.Close()) })
		return db
	}
	log, state, index := open(true), open(false), uint64(0)
	return func(data []byte, bodies [][]byte) {
		index++
		require.NoError(b, log.Set(encodeIntegers(index), data, pebble.Sync))
		batch := state.NewIndexedBatch()
		defer batch.Close()
		for _, body := range bodies {
			setTagged(batch, body[:32], tagInline, body)
		}
		require.NoError(b, batch.Commit(pebble.NoSync))
	}
}
