package load

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"regexp"
	"slices"
)

// Empty masked WebSocket frames.
var (
	firstFragment = []byte{0x01, 0x80, 0, 0, 0, 0}
	nextFragment  = []byte{0x00, 0x80, 0, 0, 0, 0}
	pingFrame     = []byte{0x89, 0x80, 0, 0, 0, 0}
)

const (
	framesPerWrite = 2000
	// updatesPerFragment is below crypto/tls's limit of 16 consecutive records without application data.
	updatesPerFragment = 15

	recordTypeHandshake       = 22
	recordTypeApplicationData = 23
)

var (
	// keyUpdateMessage also requests an update of the peer's key.
	keyUpdateMessage     = []byte{24, 0, 0, 1, 1}
	trafficSecretPattern = regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w{64})\n`)
)

// streamBytes writes the results of produce to conn, and discards what it receives, until either fails.
func streamBytes(conn net.Conn, produce func() ([]byte, error)) error {
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	return repeatUntilError(func() error {
		data, err := produce()
		if err == nil {
			_, err = conn.Write(data)
		}
		return err
	})
}

// sendFrames follows a pattern that sends no request. socket is the stream under the WebSocket.
func (s *sender) sendFrames(socket net.Conn, transport *meteredConn) error {
	if _, err := socket.Write(firstFragment); err != nil {
		return err
	}
	if s.Pattern == PatternKeyUpdate {
		return sendKeyUpdates(transport, s.keyLog.Bytes(), transport.writeCount)
	}
	frames := bytes.Repeat(nextFragment, framesPerWrite)
	if s.Pattern == PatternPing {
		frames = bytes.Repeat(pingFrame, framesPerWrite)
	}
	return streamBytes(socket, func() ([]byte, error) { return frames, nil })
}

// recordSealer continues the client's side of a TLS_AES_128_GCM_SHA256 connection, because crypto/tls sends no
// KeyUpdate of its own accord. RFC 8446 defines the records in section 5.2 and the keys in section 7.
type recordSealer struct {
	secret         []byte
	sequenceNumber byte
	// err joins the errors of all steps.
	err error
}

func (r *recordSealer) expandLabel(label string, length int) []byte {
	label = "tls13 " + label
	info := slices.Concat([]byte{0, byte(length), byte(len(label))}, []byte(label), []byte{0})
	expanded, err := hkdf.Expand(sha256.New, r.secret, string(info), length)
	r.err = errors.Join(r.err, err)
	return expanded
}

func (r *recordSealer) appendRecord(records []byte, recordType byte, content []byte) []byte {
	const keyLength = 16
	block, err := aes.NewCipher(r.expandLabel("key", keyLength))
	var sealer cipher.AEAD
	if err == nil {
		sealer, err = cipher.NewGCM(block)
	}
	if err != nil {
		r.err = errors.Join(r.err, err)
		return nil
	}
	nonce := r.expandLabel("iv", sealer.NonceSize())
	nonce[len(nonce)-1] ^= r.sequenceNumber
	r.sequenceNumber++
	plaintext := slices.Concat(content, []byte{recordType})
	header := []byte{recordTypeApplicationData, 3, 3, 0, byte(len(plaintext) + sealer.Overhead())}
	return sealer.Seal(append(records, header...), nonce, plaintext, header)
}

// sendKeyUpdates takes over a TLS connection that has sent recordCount records since its handshake.
func sendKeyUpdates(transport net.Conn, keyLog []byte, recordCount int) error {
	match := trafficSecretPattern.FindSubmatch(keyLog)
	if match == nil {
		return errors.New("the connection has no TLS 1.3 traffic secret of 32 bytes")
	}
	sealer := recordSealer{sequenceNumber: byte(recordCount)}
	sealer.secret, sealer.err = hex.DecodeString(string(match[1]))
	return streamBytes(transport, func() (records []byte, _ error) {
		for range updatesPerFragment {
			records = sealer.appendRecord(records, recordTypeHandshake, keyUpdateMessage)
			sealer.secret = sealer.expandLabel("traffic upd", sha256.Size)
			sealer.sequenceNumber = 0
		}
		records = sealer.appendRecord(records, recordTypeApplicationData, nextFragment)
		return records, sealer.err
	})
}
