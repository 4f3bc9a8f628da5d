package api

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func encodeHandshakeRecords(body []byte, fragmentSize int) (records []byte) {
	message := append([]byte{1, 0, byte(len(body) >> 8), byte(len(body))}, body...)
	for fragment := range slices.Chunk(message, fragmentSize) {
		records = append(records, 22, 3, 1, byte(len(fragment)>>8), byte(len(fragment)))
		records = append(records, fragment...)
	}
	return records
}

func TestClientHelloIsReadWhateverItsFragments(t *testing.T) {
	for _, fragmentSize := range []int{1, 3, 4, 700, 4000} {
		records := encodeHandshakeRecords(make([]byte, 1500), fragmentSize)
		actual, err := readClientHello(bytes.NewReader(slices.Concat(records, []byte("later input"))))
		require.NoError(t, err)
		require.Equal(t, records, actual)
		_, err = readClientHello(bytes.NewReader(records[:len(records)-1]))
		require.Error(t, err, "an incomplete message gets no turn that its sender could use later")
	}
	emptyRecords := bytes.Repeat([]byte{22, 3, 1, 0, 0}, maxClientHelloBytes)
	for _, records := range [][]byte{emptyRecords, encodeHandshakeRecords(make([]byte, maxClientHelloBytes), 4000)} {
		_, err := readClientHello(bytes.NewReader(records))
		require.ErrorIs(t, err, errClientHelloTooLarge)
	}
	_, err := readClientHello(bytes.NewReader(nil))
	require.ErrorIs(t, err, io.EOF)
}

func TestFindCredential(t *testing.T) {
	credential := protocol.SignCredential(protocol.GenerateSigner(), protocol.Hash{}, time.Now())
	protocols := slices.Concat([]byte("\x08http/1.1"), []byte{byte(len(credential))}, []byte(credential+"\x02h2"))
	require.Equal(t, credential, findCredential(protocols))
	require.Equal(t, credential[:20], findCredential(protocols[:30]))
	require.Empty(t, findCredential([]byte(credential)))
	require.Empty(t, findCredential(protocols[:12]))
}
