package api

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
)

const (
	// tlsRecordCost is that of the most expensive record: a key update, which derives two keys and writes a reply.
	// A record's type is encrypted, so each one is charged as if it were that.
	tlsRecordCost = 3 * cost.SocketCall
	// maxUnpaidRecords keeps the jobs for records rare on a connection that sends few at a time.
	maxUnpaidRecords = 32
	// bytesPerPaidRecord is the input whose own charge covers one record.
	bytesPerPaidRecord = int(tlsRecordCost / cost.RawByte)

	plaintextRefusal = "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS, and the request was not encrypted.\n"
)

// recordCounter finds the boundaries of the records in a TLS stream.
type recordCounter struct {
	// header is a record's type, version and length.
	header        [5]byte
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

// payForRecords returns once crypto/tls may process the result of one read. The read's own charge covers one record.
func (c *sessionConn) payForRecords(data []byte) error {
	c.unpaidRecordCount += max(0, c.records.countRecords(data)-1-len(data)/bytesPerPaidRecord)
	if c.unpaidRecordCount < maxUnpaidRecords {
		return nil
	}
	estimate := cost.Multiply(c.unpaidRecordCount, tlsRecordCost)
	c.unpaidRecordCount = 0
	return c.session.WaitUntilScheduled(admission.KindReceive, estimate, 0)
}

// encryptedConn explains a request without TLS, which net/http does only if it is given the *tls.Conn itself.
type encryptedConn struct{ *tls.Conn }

func (c encryptedConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	if cause, ok := errors.AsType[tls.RecordHeaderError](err); ok && cause.Conn != nil {
		_, _ = io.WriteString(cause.Conn, plaintextRefusal) // The read's error is the one that matters.
		_ = cause.Conn.Close()
	}
	return byteCount, err
}
