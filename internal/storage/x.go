package storage

import (
	"fmt"
	"github.com/cockroachdb/pebble/v2/vfs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

func X(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var xzero = X("X_ZERO", 0)
var xm sync.Mutex
var xs = map[string][2]time.Duration{}

func T(n string, s time.Time) {
	d := time.Since(s)
	xm.Lock()
	v := xs[n]
	v[0] += d
	v[1]++
	xs[n] = v
	if v[1] == 1000 {
		f, _ := os.OpenFile("/tmp/xstats", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		fmt.Fprintf(f, "%s=%d ", n, (v[0] / v[1]).Microseconds())
		f.Close()
	}
	xm.Unlock()
}

var spare = make(chan vfs.File, 1)
var making bool

func (l *Log) create(p string) (vfs.File, error) {
	if xzero == 0 || l.activeNumber == 0 {
		return l.fs.Create(p, "")
	}
	sp := filepath.Join(l.path, "spare")
	mk := func() {
		f, _ := l.fs.Create(sp, "")
		if xzero == 2 {
			f.Preallocate(0, segmentSize)
		} else {
			z := make([]byte, 1<<20)
			for i := range 16 {
				f.WriteAt(z, int64(i)<<20)
				f.SyncData()
			}
		}
		spare <- f
	}
	if !making {
		making = true
		mk()
	}
	f := <-spare
	err := l.fs.Rename(sp, p)
	go mk()
	return f, err
}
