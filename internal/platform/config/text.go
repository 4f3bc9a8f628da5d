package config

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"arbiter/protocol"
)

// ReadText returns the content of a text file as UTF-8, without a byte order mark.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(NewTextReader(bytes.NewReader(data)))
}

// NewTextReader is ReadText for a stream.
func NewTextReader(source io.Reader) io.Reader {
	return transform.NewReader(source, textunicode.BOMOverride(transform.Nop))
}

// ReadHashes reads a list of 32-byte hex values that whitespace or commas separate. A JSON array is such a list.
func ReadHashes(path string) ([]protocol.Hash, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	isSeparator := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`[]",`, r) }
	fields := strings.FieldsFunc(string(text), isSeparator)
	if len(fields) == 0 {
		return nil, fmt.Errorf("%s holds no values", path)
	}
	hashes := make([]protocol.Hash, len(fields))
	for index, field := range fields {
		if err := hashes[index].UnmarshalText([]byte(field)); err != nil {
			return nil, fmt.Errorf("%s: value %d is %.80q, expected 0x and 64 hex digits", path, index+1, field)
		}
	}
	return hashes, nil
}
