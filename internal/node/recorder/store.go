package recorder

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"arbiter/internal/platform/statefile"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/timeline"
)

const (
	retention = 30 * 24 * time.Hour
	// maxKindSize limits the files of each suffix, so that tasks never displace the phases.
	maxKindSize = 512 << 20
	// blockSize is the space that a small file takes.
	blockSize = 4 << 10

	// DirectoryName is the subdirectory of a replica's data_dir that holds the records.
	DirectoryName = "timeline"
	progressName  = "progress.json"
	entrySuffix   = ".json"
	// A file with tasksSuffix is a sequence of gzip members, each with one tasklog.Record in JSON per line.
	tasksSuffix = ".tasks.gz"
)

// store keeps two files for each epoch. It never syncs, because the Raft log shares its disk, so a power loss can cost
// the latest records. It logs failures and continues.
type store struct {
	directory string
	logger    *slog.Logger
	// warnings keeps a full disk, or requests for a damaged record, from filling the log.
	warnings *rate.Sometimes
}

func newStore(directory string, logger *slog.Logger) store {
	return store{directory, logger, &rate.Sometimes{Interval: time.Minute}}
}

func (s store) getPath(epoch uint64, suffix string) string {
	return filepath.Join(s.directory, fmt.Sprint(epoch, suffix))
}

// loadFile returns the zero value if the file is absent or damaged.
func loadFile[T any](s store, path string) T {
	value, err := statefile.File[T]{Path: path}.LoadValue()
	s.logFailure(err)
	return value
}

func saveFile[T any](s store, path string, value T) (isSaved bool) {
	err := statefile.File[T]{Path: path}.OverwriteValue(value)
	s.logFailure(err)
	return err == nil
}

func (s store) logFailure(err error) {
	if err != nil {
		s.warnings.Do(func() { s.logger.Warn("the timelines will lack records", "error", err) })
	}
}

// createDirectory does not create the parent, whose removal is not the recorder's to undo.
func (s store) createDirectory() {
	if err := os.Mkdir(s.directory, 0o700); !errors.Is(err, fs.ErrExist) {
		s.logFailure(err)
	}
}

// listEpochs returns the epochs that have a file with the suffix, in ascending order.
func (s store) listEpochs(suffix string) (epochs []uint64) {
	files, _ := os.ReadDir(s.directory) // An unreadable directory has no usable record.
	for _, file := range files {
		if epoch, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), suffix), 10, 64); err == nil {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

func (s store) loadHistory() *history {
	h := &history{entries: map[uint64]*epochEntry{}}
	h.progress = loadFile[progress](s, filepath.Join(s.directory, progressName))
	if h.Cursors == nil {
		h.Cursors = map[string]timeline.Cursor{}
	}
	epochs := s.listEpochs(entrySuffix)
	for _, epoch := range slices.Backward(epochs) {
		entry := s.loadEntry(epoch)
		if entry == nil { // A crash can leave the newest file empty. lastEpoch omits it, so it is recorded again.
			continue
		}
		if h.lastEpoch = max(h.lastEpoch, epoch); entry.IsClosed && epoch+recentCount <= h.lastEpoch {
			break // Epochs close in their order.
		}
		h.entries[epoch] = entry
	}
	return h
}

// loadEntry returns nil if the file is absent or damaged.
func (s store) loadEntry(epoch uint64) *epochEntry {
	return loadFile[*epochEntry](s, s.getPath(epoch, entrySuffix))
}

func (s store) saveEntry(entry *epochEntry) (isSaved bool) {
	return saveFile(s, s.getPath(entry.Epoch, entrySuffix), entry)
}

func (s store) saveProgress(value progress) {
	saveFile(s, filepath.Join(s.directory, progressName), value)
}

// appendTasks makes one write, so concurrent calls do not interleave.
func (s store) appendTasks(epoch uint64, tasks []tasklog.Record) {
	var member bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&member, gzip.BestSpeed) // The level is valid.
	var err error
	for index, encoder := 0, json.NewEncoder(compressor); index < len(tasks) && err == nil; index++ {
		err = encoder.Encode(&tasks[index])
	}
	if err = cmp.Or(err, compressor.Close()); err == nil {
		s.createDirectory()
		err = appendToFile(s.getPath(epoch, tasksSuffix), member.Bytes())
	}
	s.logFailure(err)
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// loadTasks returns the tasks before any damage, in the order of their ends. storedCount includes their copies.
func (s store) loadTasks(epoch uint64) (tasks []tasklog.Record, storedCount int) {
	file, err := os.Open(s.getPath(epoch, tasksSuffix))
	if err != nil {
		return nil, 0
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, 0
	}
	for lines := bufio.NewScanner(reader); len(tasks) < maxTaskCount && lines.Scan(); {
		var task tasklog.Record
		if json.Unmarshal(lines.Bytes(), &task) != nil {
			break
		}
		tasks = append(tasks, task)
	}
	storedCount = len(tasks)
	return tasklog.RemoveCopies(tasks), storedCount
}

func (s store) removeEpochsAfter(lastEpoch uint64) {
	for _, suffix := range []string{entrySuffix, tasksSuffix} {
		for _, epoch := range s.listEpochs(suffix) {
			if epoch > lastEpoch {
				s.logFailure(os.Remove(s.getPath(epoch, suffix)))
			}
		}
	}
}

// removeOldFiles deletes the files that were last written before the retention period, and the oldest epochs' files
// beyond maxSize bytes of each suffix.
func (s store) removeOldFiles(now time.Time, maxSize int64) {
	for _, suffix := range []string{entrySuffix, tasksSuffix} {
		var size int64
		for _, epoch := range slices.Backward(s.listEpochs(suffix)) {
			path := s.getPath(epoch, suffix)
			if info, err := os.Stat(path); err == nil {
				size += max(blockSize, info.Size())
				if size > maxSize || now.Sub(info.ModTime()) > retention {
					s.logFailure(os.Remove(path))
				}
			}
		}
	}
}
