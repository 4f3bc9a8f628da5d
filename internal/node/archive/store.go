package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // It registers the scheme s3.

	"arbiter/internal/platform/atomicfile"
)

const (
	s3PageSize = 1000
	// defaultStallTimeout ends a read or a listing that makes no progress.
	defaultStallTimeout = 30 * time.Second
)

// store is the objects under one prefix. It is safe for concurrent use.
type store struct {
	bucket *blob.Bucket
	prefix string
	// rootDirectory is empty for an object store.
	rootDirectory string
	stallTimeout  time.Duration
}

// openStore sends no request. A missing directory is an error unless createsDirectory is set.
func openStore(ctx context.Context, text string, createsDirectory bool) (store, error) {
	parsed, err := parseURL(text)
	if err != nil {
		return store{}, err
	}
	if parsed.Scheme == "file" {
		bucket, err := fileblob.OpenBucket(parsed.Path, &fileblob.Options{
			CreateDir: createsDirectory, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
		})
		return store{bucket: bucket, rootDirectory: parsed.Path, stallTimeout: defaultStallTimeout}, err
	}
	// Each record has its own checksum, and the SDK would print a line for each response that lacks one.
	query := parsed.Query()
	query.Set("response_checksum_validation", "when_required")
	parsed.RawQuery = query.Encode()
	bucket, err := blob.OpenBucket(ctx, parsed.String())
	opened := store{bucket: bucket, stallTimeout: defaultStallTimeout}
	// Some stores normalize the key of a write, but not the prefix of a listing.
	if prefix := strings.Trim(path.Clean("/"+parsed.Path), "/"); prefix != "" {
		opened = opened.selectDirectory(prefix)
	}
	return opened, err
}

func (s store) selectDirectory(name string) store {
	s.prefix += name + "/"
	return s
}

func (s store) putObject(ctx context.Context, key string, content io.Reader) error {
	return s.writeObject(ctx, key, 0, func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	})
}

// writeObject makes the object visible only once it is complete and durable. An S3 client uploads up to partCount
// parts of 8 MB at once, or 5 if that is 0.
func (s store) writeObject(ctx context.Context, key string, partCount int, writeContent func(io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// file stays nil in an object store. A directory's driver renames the file without a sync.
	var file *os.File
	writer, err := s.bucket.NewWriter(ctx, s.prefix+key, &blob.WriterOptions{
		ContentType: "application/octet-stream", MaxConcurrency: partCount,
		BeforeWrite: func(convert func(any) bool) error {
			convert(&file)
			return nil
		},
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	if err = writeContent(writer); err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		cancel() // Close then discards the object.
		_ = writer.Close()
	} else if err = writer.Close(); err == nil && file != nil {
		err = atomicfile.SyncDirectory(filepath.Dir(file.Name()))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// listObjects returns the objects and directories directly under the prefix, with keys relative to it.
func (s store) listObjects(ctx context.Context) (objects []*blob.ListObject, err error) {
	if s.rootDirectory != "" {
		return listFiles(filepath.Join(s.rootDirectory, s.prefix))
	}
	options := &blob.ListOptions{Prefix: s.prefix, Delimiter: "/"}
	for token := blob.FirstPageToken; len(token) > 0; {
		var page []*blob.ListObject
		ctx, cancel := context.WithTimeoutCause(ctx, s.stallTimeout, s.newStallError())
		page, token, err = s.bucket.ListPage(ctx, token, s3PageSize, options)
		cause := context.Cause(ctx)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", s.prefix, cmp.Or(cause, err))
		}
		for _, object := range page {
			object.Key = strings.TrimSuffix(strings.TrimPrefix(object.Key, s.prefix), "/")
		}
		objects = append(objects, page...)
	}
	return objects, nil
}

// listFiles replaces the driver's listing, which omits a directory that it can't read, and fails if an upload ends
// meanwhile.
func listFiles(directory string) (objects []*blob.ListObject, err error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			objects = append(objects, &blob.ListObject{Key: file.Name(), Size: info.Size(), ModTime: info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, nil
}
