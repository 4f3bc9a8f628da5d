package fairqueue

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// idleWaiter gives one goroutine the lowest scheduling priority, which Go does not offer.
//
// The runtime polls the network only when a processor has nothing to run, and otherwise every 10 ms. A goroutine that
// waits for its own pipe therefore resumes after the runnable goroutines, and together with those whose sockets have
// become readable. runtime.Gosched would resume it before any of the latter. See journal/isolation.md.
type idleWaiter struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
}

func newIdleWaiter() (*idleWaiter, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a worker's pipe: %w", err)
	}
	rawReader, err := reader.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, reader.Close(), writer.Close())
	}
	return &idleWaiter{reader: reader, writer: writer, rawReader: rawReader}, nil
}

// waitUntilIdle returns once a processor has had nothing else to run, or after about 10 ms.
func (w *idleWaiter) waitUntilIdle() {
	var signal [1]byte
	hasWritten := false
	// Returning false parks the goroutine until the poller reports the pipe. After a failure it merely does not wait.
	_ = w.rawReader.Read(func(descriptor uintptr) bool {
		if hasWritten {
			_, _ = syscall.Read(int(descriptor), signal[:])
			return true
		}
		hasWritten = true
		_, err := w.writer.Write(signal[:])
		return err != nil
	})
}

func (w *idleWaiter) close() error { return errors.Join(w.reader.Close(), w.writer.Close()) }
