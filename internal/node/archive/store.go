package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // It registers the scheme s3.

	"arbiter/internal/platform/atomicfile"
)

const (
	s3PageSize = 1000
	// directoryPageSize is large because a directory is read again for each page.
	directoryPageSize = 1 << 20
)

// IsURL reports whether source names an archive, and not a path.
func IsURL(source string) bool { return strings.Contains(source, "://") }

// CheckURL returns an error unless text is file:///PATH or s3://BUCKET[/PREFIX][?OPTIONS].
func CheckURL(text string) error {
	_, err := parseURL(text)
	return err
}

func parseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
	case parsed.User != nil:
		return nil, errors.New("the URL has credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	case parsed.Scheme == "s3" && parsed.Host != "",
		parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "" && parsed.RawQuery == "":
		return parsed, nil
	}
	return nil, errors.New("expected file:///ABSOLUTE_PATH or s3://BUCKET/PREFIX?OPTIONS")
}

// store is the objects under one prefix. It is safe for concurrent use.
type store struct {
	bucket   *blob.Bucket
	prefix   string
	pageSize int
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
		return store{bucket: bucket, pageSize: directoryPageSize}, err
	}
	// Each record has its own checksum, and the SDK would print a line for each response that lacks one.
	query := parsed.Query()
	query.Set("response_checksum_validation", "when_required")
	parsed.RawQuery = query.Encode()
	bucket, err := blob.OpenBucket(ctx, parsed.String())
	opened := store{bucket: bucket, pageSize: s3PageSize}
	if prefix := strings.Trim(parsed.Path, "/"); prefix != "" {
		opened = opened.selectDirectory(prefix)
	}
	return opened, err
}

func (s store) selectDirectory(name string) store {
	s.prefix += name + "/"
	return s
}

// putObject makes the object visible only once it is complete and durable.
func (s store) putObject(ctx context.Context, key string, content io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// file stays nil in an object store. A directory's driver renames the file without a sync.
	var file *os.File
	writer, err := s.bucket.NewWriter(ctx, s.prefix+key, &blob.WriterOptions{
		ContentType: "application/octet-stream",
		BeforeWrite: func(convert func(any) bool) error {
			convert(&file)
			return nil
		},
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	if _, err = io.Copy(writer, content); err == nil && file != nil {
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
	options := &blob.ListOptions{Prefix: s.prefix, Delimiter: "/"}
	for token := blob.FirstPageToken; len(token) > 0; {
		var page []*blob.ListObject
		if page, token, err = s.bucket.ListPage(ctx, token, s.pageSize, options); err != nil {
			return nil, fmt.Errorf("list %s: %w", s.prefix, err)
		}
		for _, object := range page {
			object.Key = strings.TrimSuffix(strings.TrimPrefix(object.Key, s.prefix), "/")
		}
		objects = append(objects, page...)
	}
	return objects, nil
}
