package headerlimit

import (
	"fmt"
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

func formatRequest(body string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestFieldsAreCountedPerHeader(t *testing.T) {
	fields := strings.Repeat("a: \"b\"\r\n", MaxFieldCount)
	chunks := "transfer-encoding: chunked\r\n\r\n" + strings.Repeat("2;a=b\r\n: \r\n", 1000) + "0 \r\n"
	for name, test := range map[string]struct {
		stream   string
		expected error
	}{
		"two headers at the limit":      {fields + "\r\n" + fields + "\n", nil},
		"formatted JSON":                {formatRequest("{\n" + strings.Repeat("  \"a\": 1,\n", 1000)), nil},
		"fields in a body":              {formatRequest(fields+fields) + fields, nil},
		"header after a body":           {formatRequest("\"") + fields + "a:\n", errTooManyFields},
		"length in a body":              {formatRequest("Content-Length:9999\n\n") + fields + "a:\n", errTooManyFields},
		"length in a continuation line": {"a:\n Content-Length: 9999\n\n" + fields + "a:\n", errTooManyFields},
		"colons in chunks":              {chunks + fields + "\r\n" + fields, nil},
		"one more field in a trailer":   {chunks + fields + "a:\n", errTooManyFields},
		"length in a trailer":           {chunks + "Content-Length: 9999\n\n" + fields + "a:\n", errTooManyFields},
		"two kinds of length":           {"Content-Length: 1\r\n" + chunks, errInvalidFraming},
		"request line as a chunk":       {"Transfer-Encoding: chunked\n\nFFFF ;/ HTTP/1.1\r\n", errInvalidFraming},
		"one more field":                {fields + "a:\n", errTooManyFields},
		"pipelined header":              {fields + "\r\n" + fields + "a:\n", errTooManyFields},
		"continuation line":             {fields + " \r\na:\n", errTooManyFields},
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
