package config

import (
	"fmt"
	"log/slog"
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
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), data)
	return text, err
}

// ReadSecret is like ReadText, but warns about a file that every user of the host may access.
// That is not an error, because container runtimes mount secrets with such a mode.
func ReadSecret(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode().Perm()&0o006 != 0 {
		slog.Warn("all users can access a secret file; set mode 0600", "path", path, "mode", info.Mode())
	}
	return ReadText(path)
}

// ReadHashes reads a list of 32-byte hex values that whitespace or commas separate. A JSON array is such a list.
func ReadHashes(path string) ([]protocol.Hash, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	fields := strings.FieldsFunc(string(text), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`[]",`, r) })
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
