package raftlog

import (
	"arbiter/internal/platform/trial"
	"os"
	"syscall"
)

var xDirect = trial.GetSwitch("DIRECT", 0)

type directWriter struct {
	number uint64
	file   *os.File
	buffer []byte
}

func (l *Log) writeDirect() (err error) {
	d := &l.direct
	if d.buffer == nil {
		d.buffer, _ = syscall.Mmap(-1, 0, 128<<20, 3, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	}
	if d.number != l.activeNumber {
		d.file.Close()
		d.number = l.activeNumber
		if d.file, err = os.OpenFile(l.getSegmentPath(d.number), os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0); err != nil {
			return err
		}
		if xDirect == 2 {
			_ = syscall.Fallocate(int(d.file.Fd()), 0, 0, SegmentSize)
		}
	}
	tail := int(l.activeSize % 4096)
	end := tail + copy(d.buffer[tail:], l.buffer)
	padded := (end + 4095) &^ 4095
	clear(d.buffer[end:padded])
	_, err = d.file.WriteAt(d.buffer[:padded], int64(l.activeSize)-int64(tail))
	copy(d.buffer, d.buffer[end&^4095:end])
	return err
}
