package storage

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableSuffix = ".sst"

// tableBufferSize is the size of one write to a table. Pebble itself makes a system call for every 4 KiB.
const tableBufferSize = 128 << 10

// tableBufferingFS buffers the writes to new tables, which Pebble writes sequentially and closes before it reads them.
type tableBufferingFS struct{ vfs.FS }

func (f tableBufferingFS) Unwrap() vfs.FS { return f.FS }

func (f tableBufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return &bufferedTable{File: file, buffer: bufio.NewWriterSize(file, tableBufferSize)}, nil
}

type bufferedTable struct {
	vfs.File
	buffer *bufio.Writer
}

func (t *bufferedTable) Write(data []byte) (int, error) { return t.buffer.Write(data) }

func (t *bufferedTable) Sync() error { return errors.Join(t.buffer.Flush(), t.File.Sync()) }

func (t *bufferedTable) SyncData() error { return errors.Join(t.buffer.Flush(), t.File.SyncData()) }

func (t *bufferedTable) SyncTo(length int64) (fullSync bool, err error) {
	if err := t.buffer.Flush(); err != nil {
		return false, err
	}
	return t.File.SyncTo(length)
}

func (t *bufferedTable) Close() error { return errors.Join(t.buffer.Flush(), t.File.Close()) }
