package node

import (
	"os"
	"runtime"
)

// maxProcessorCount is over twice what a replica uses at its peak write rate. More processors only spread its
// goroutines over threads that sleep in between, which costs a tenth of that rate. See journal/write-path.md.
const maxProcessorCount = 10

// limitProcessors leaves an operator's GOMAXPROCS as it is.
func limitProcessors() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
}
