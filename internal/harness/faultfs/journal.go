package faultfs

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	directoryMode  = 0o700
	fileMode       = 0o600
	undoHeaderSize = 24
)

// journal is a directory that lasts for one test run. It holds three kinds of entries:
//
//	undo-INODE     the old content of each range of a file that was written since the file's last sync
//	listing-INODE  the names and inodes that a directory had at its last sync
//	trash-RANDOM   a removed file or directory; keeping it also prevents the reuse of its inode
type journal string

// listing maps the names in a directory to their inodes.
type listing map[string]uint64

// undoRecord holds the size of a file, and its content at offset, before one write.
type undoRecord struct {
	size, offset int64
	content      []byte
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (j journal) getUndoPath(inode uint64) string    { return fmt.Sprintf("%s/undo-%d", j, inode) }
func (j journal) getListingPath(inode uint64) string { return fmt.Sprintf("%s/listing-%d", j, inode) }
func (j journal) newTrashPath() string               { return fmt.Sprintf("%s/trash-%s", j, rand.Text()) }

// initialize atomically creates a missing journal, with a listing of every directory under root.
func (j journal) initialize(root string) error {
	if _, err := os.Stat(string(j)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporary, err := os.MkdirTemp(filepath.Dir(string(j)), "journal")
	if err != nil {
		return err
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return journal(temporary).saveListing(os.DirFS(path))
	})
	if err != nil {
		return err
	}
	return os.Rename(temporary, string(j))
}

func readListing(directory fs.FS) (inode uint64, entries listing, err error) {
	info, err := fs.Stat(directory, ".")
	if err != nil {
		return 0, nil, err
	}
	children, err := fs.ReadDir(directory, ".")
	entries = listing{}
	for _, child := range children {
		childInfo, err := fs.Lstat(directory, child.Name())
		if err != nil {
			return 0, nil, err
		}
		entries[child.Name()] = getInode(childInfo)
	}
	return getInode(info), entries, err
}

func (j journal) saveListing(directory fs.FS) error {
	inode, entries, err := readListing(directory)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(entries)
	if err != nil {
		return err
	}
	path := j.getListingPath(inode)
	if err := os.WriteFile(path+".new", encoded, fileMode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// loadListing returns no entries for a directory that was never synced.
func (j journal) loadListing(inode uint64) (entries listing, err error) {
	encoded, err := os.ReadFile(j.getListingPath(inode))
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	err = json.Unmarshal(encoded, &entries)
	return entries, err
}

func (j journal) appendUndoRecord(inode uint64, record undoRecord) error {
	encoded := make([]byte, 0, undoHeaderSize+len(record.content))
	for _, field := range []int64{record.size, record.offset, int64(len(record.content))} {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(field))
	}
	output, err := os.OpenFile(j.getUndoPath(inode), os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode)
	if err != nil {
		return err
	}
	_, err = output.Write(append(encoded, record.content...))
	return errors.Join(err, output.Close())
}

// decodeUndoRecords ignores an incomplete last record: the process was killed before it made that write.
func decodeUndoRecords(encoded []byte) (records []undoRecord) {
	for len(encoded) >= undoHeaderSize {
		length, rest := binary.BigEndian.Uint64(encoded[16:]), encoded[undoHeaderSize:]
		if length > uint64(len(rest)) {
			break
		}
		size, offset := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
		records = append(records, undoRecord{size: int64(size), offset: int64(offset), content: rest[:length]})
		encoded = rest[length:]
	}
	return records
}
