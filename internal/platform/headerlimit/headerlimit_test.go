package headerlimit

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
)

type readerConn struct {
	net.Conn
	input io.Reader
}

func (c readerConn) Read(data []byte) (int, error) { return c.input.Read(data) }

func TestFieldsAreCountedPerHeader(t *testing.T) {
	fields := strings.Repeat("a: \"b\"\r\n", MaxFieldCount)
	for name, test := range map[string]struct {
		stream   string
		expected error
	}{
		"two headers at the limit": {fields + "\r\n" + fields + "\n", nil},
		"formatted JSON":           {fields + "\r\n{\n" + strings.Repeat("  \"a\": 1,\n", 1000), nil},
		"one more field":           {fields + "a:\n", errTooManyFields},
		"pipelined header":         {fields + "\r\n" + fields + "a:\n", errTooManyFields},
		"continuation line":        {fields + " \r\na:\n", errTooManyFields},
	} {
		fragmented := iotest.OneByteReader(strings.NewReader(test.stream))
		for _, input := range []io.Reader{strings.NewReader(test.stream), fragmented} {
			_, err := io.ReadAll(&Conn{Conn: readerConn{input: input}})
			assert.Equal(t, test.expected, err, name)
		}
		hijacked := &Conn{Conn: readerConn{input: strings.NewReader(test.stream)}}
		ExemptHijacked(hijacked, http.StateHijacked)
		_, err := io.ReadAll(hijacked)
		assert.NoError(t, err, name)
	}
}
