// Package experiment holds switches and stage timers for measurements of the write path.
package experiment

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// IsOn reports whether the variable EXPERIMENT names the switch.
func IsOn(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("EXPERIMENT"), ","), name)
}

type total struct {
	sum           time.Duration
	weight, count int
}

var (
	mutex  sync.Mutex
	totals = map[string]*total{}
	path   = os.Getenv("STAGE_FILE")
)

// Record adds a sample that weight commands share.
func Record(name string, elapsed time.Duration, weight int) {
	if path == "" || weight == 0 {
		return
	}
	mutex.Lock()
	defer mutex.Unlock()
	if totals[name] == nil {
		totals[name] = new(total)
	}
	totals[name].sum += elapsed * time.Duration(weight)
	totals[name].weight += weight
	totals[name].count++
}

func init() {
	if path == "" {
		return
	}
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			text := ""
			mutex.Lock()
			for _, name := range slices.Sorted(maps.Keys(totals)) {
				t := totals[name]
				text += fmt.Sprintf("%s=%d/%d ", name, t.sum.Microseconds()/int64(t.weight), t.count)
			}
			mutex.Unlock()
			if text != "" {
				_ = os.WriteFile(fmt.Sprint(path, os.Getpid()), []byte(text+"\n"), 0o600)
			}
		}
	}()
}
