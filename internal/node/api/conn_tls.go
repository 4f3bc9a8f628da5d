package api

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

const (
	recordHeaderBytes = 5
	// maxClientHelloBytes is several times the size of a ClientHello with a post-quantum key share.
	maxClientHelloBytes = 12 << 10
	// tlsStateBytes is the memory of a TLS connection besides its read buffer.
	tlsStateBytes = 4 << 10
	// httpStateBytes is the part of a connection's memory that it needs only once net/http has it.
	httpStateBytes = 8 << 10
	// tlsRecordCost is that of the most expensive record: a key update, which derives two keys and writes a reply.
	// A record's type is encrypted, so each one is charged as if it were that.
	tlsRecordCost = 3 * cost.SocketCall
	// maxUnchargedRecords keeps the jobs for records rare on a connection that sends few at a time.
	maxUnchargedRecords = 32
	// bytesPerChargedRecord is the input whose own charge covers one record.
	bytesPerChargedRecord = int(tlsRecordCost / cost.RawByte)

	plaintextRefusal = "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS, and the request was not encrypted.\n"
)

var (
	errNotTLS              = errors.New("the connection does not start with a TLS handshake")
	errClientHelloTooLarge = errors.New("the TLS ClientHello is too large")
)

// recordCounter finds the boundaries of the records in a TLS stream.
type recordCounter struct {
	// header is a record's type, version and length.
	header        [recordHeaderBytes]byte
	headerLength  int
	remainingSize int
}

// countRecords returns the number of records that end in the next part of the stream.
func (r *recordCounter) countRecords(data []byte) (recordCount int) {
	for len(data) > 0 {
		if r.headerLength < len(r.header) {
			copiedCount := copy(r.header[r.headerLength:], data)
			r.headerLength += copiedCount
			data = data[copiedCount:]
			r.remainingSize = int(binary.BigEndian.Uint16(r.header[3:]))
		}
		skippedCount := min(len(data), r.remainingSize)
		r.remainingSize -= skippedCount
		data = data[skippedCount:]
		if r.headerLength == len(r.header) && r.remainingSize == 0 {
			r.headerLength = 0
			recordCount++
		}
	}
	return recordCount
}

// chargeTLSRecords returns once crypto/tls may process the result of one read. That read's charge covers one record.
func (c *sessionConn) chargeTLSRecords(data []byte) error {
	c.unchargedRecordCount += max(0, c.records.countRecords(data)-1-len(data)/bytesPerChargedRecord)
	if c.unchargedRecordCount < maxUnchargedRecords {
		return nil
	}
	estimate := cost.Multiply(c.unchargedRecordCount, tlsRecordCost)
	c.unchargedRecordCount = 0
	return c.session.WaitUntilScheduled(admission.KindReceive, estimate, 0)
}

// readClientHello returns the TLS records that hold the first handshake message, without parsing that message.
func readClientHello(reader io.Reader) (records []byte, err error) {
	const handshakeRecordType, messageHeaderBytes = 22, 4
	var messageHeader []byte
	// missingBytes counts the message's header, and also its body once the header is known.
	for missingBytes := messageHeaderBytes; missingBytes > 0; {
		var header [recordHeaderBytes]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return nil, err
		}
		if header[0] != handshakeRecordType {
			return nil, errNotTLS
		}
		size := int(binary.BigEndian.Uint16(header[3:]))
		if len(records)+len(header)+size > maxClientHelloBytes {
			return nil, errClientHelloTooLarge
		}
		records = append(records, header[:]...)
		records = append(records, make([]byte, size)...)
		fragment := records[len(records)-size:]
		if _, err := io.ReadFull(reader, fragment); err != nil {
			return nil, err
		}
		missingBytes -= size
		if len(messageHeader) == messageHeaderBytes {
			continue
		}
		messageHeader = append(messageHeader, fragment[:min(size, messageHeaderBytes-len(messageHeader))]...)
		if len(messageHeader) == messageHeaderBytes {
			missingBytes += int(binary.BigEndian.Uint32(messageHeader) & 0xffffff) // The first byte is the type.
		}
	}
	return records, nil
}

// findCredential returns the first application protocol of a ClientHello that looks like a credential, or "".
// A match in another field is harmless, because the credential is verified.
func findCredential(clientHello []byte) string {
	start := bytes.Index(clientHello, []byte(protocol.CredentialPrefix))
	if start < 1 {
		return ""
	}
	length := int(clientHello[start-1])
	return string(clientHello[start:min(start+length, len(clientHello))])
}
