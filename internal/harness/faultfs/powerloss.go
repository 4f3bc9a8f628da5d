package faultfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// sectorSize is the unit that a disk writes atomically.
const sectorSize = 512

// powerLoss reverts one directory tree.
type powerLoss struct {
	root    string
	journal journal
	random  *rand.Rand
}

// DropUnsynced simulates a power loss after the process that used root has ended. It reverts every directory to its
// entries at its last sync. If random is nil, it reverts every file to its content at its last sync. Otherwise writes
// are torn: a random subset of the overwritten sectors and a random prefix of the appended sectors survive.
// A file without unsynced changes keeps its inode and ctime.
func DropUnsynced(root, journalDirectory string, random *rand.Rand) error {
	if _, err := os.Stat(journalDirectory); err != nil {
		return ignoreNotExist(err)
	}
	loss := powerLoss{root: root, journal: journal(journalDirectory), random: random}
	if err := loss.revertDirectory(root); err != nil {
		return err
	}
	return os.RemoveAll(journalDirectory)
}

func (p powerLoss) revertDirectory(path string) error {
	directoryInode, current, err := readListing(os.DirFS(path))
	if err != nil {
		return err
	}
	synced, err := p.journal.loadListing(directoryInode)
	for name, inode := range current {
		if synced[name] != inode {
			err = errors.Join(err, os.Rename(filepath.Join(path, name), p.journal.newTrashPath()))
		}
	}
	for name, inode := range synced {
		childPath := filepath.Join(path, name)
		if current[name] != inode {
			err = errors.Join(err, p.restoreEntry(childPath, inode))
		}
		if info, statErr := os.Lstat(childPath); statErr == nil && info.IsDir() {
			err = errors.Join(err, p.revertDirectory(childPath))
		} else {
			err = errors.Join(err, p.revertFile(childPath, inode))
		}
	}
	return err
}

// restoreEntry makes path name the inode again, which was renamed or removed.
func (p powerLoss) restoreEntry(path string, inode uint64) error {
	result := error(&fs.PathError{Op: "restore", Path: path, Err: fs.ErrNotExist})
	for _, tree := range []string{string(p.journal), p.root} {
		err := filepath.Walk(tree, func(source string, info fs.FileInfo, err error) error {
			switch {
			case err != nil || getInode(info) != inode:
				return err
			case info.IsDir():
				result = os.Rename(source, path)
			default:
				result = os.Link(source, path)
			}
			return filepath.SkipAll
		})
		if err != nil || result == nil {
			return err
		}
	}
	return result
}

func (p powerLoss) revertFile(path string, inode uint64) error {
	encoded, err := os.ReadFile(p.journal.getUndoPath(inode))
	records := decodeUndoRecords(encoded)
	if len(records) == 0 {
		return ignoreNotExist(err)
	}
	current, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content := slices.Clone(current)
	for _, record := range slices.Backward(records) {
		if len(record.content) > 0 {
			copy(content[record.offset:], record.content)
		}
	}
	content = content[:records[0].size]
	if p.random != nil {
		content = tearWrites(content, current, p.random)
	}
	// The undo file is removed so that a second hard link to the inode is not reverted again.
	return errors.Join(os.WriteFile(path, content, fileMode), os.Remove(p.journal.getUndoPath(inode)))
}

// tearWrites applies a random part of the difference between synced and current, which is at least as long.
func tearWrites(synced, current []byte, random *rand.Rand) []byte {
	for offset := 0; offset < len(synced); offset += sectorSize {
		if random.IntN(2) == 0 {
			copy(synced[offset:min(offset+sectorSize, len(synced))], current[offset:])
		}
	}
	size := len(synced) + random.IntN(len(current)-len(synced)+1)
	return append(synced, current[len(synced):max(len(synced), size-size%sectorSize)]...)
}
