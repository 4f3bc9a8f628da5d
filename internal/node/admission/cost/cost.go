// Package cost estimates the CPU time of client work. Measured time would charge a client for every preemption of
// the worker that serves it.
package cost

import "time"

const (
	// Request covers reading a small request, scheduling, one look-up and the reply.
	Request = 10 * time.Microsecond
	// HTTPRequest is what net/http spends on a request.
	HTTPRequest = 50 * time.Microsecond
	// TLSHandshake covers a hybrid key exchange and an ECDSA signature.
	TLSHandshake = 600 * time.Microsecond
	// SocketCall covers one read from a socket, or one write, and waking its goroutine.
	SocketCall = 8 * time.Microsecond
	// StoreRead covers opening a view of the state and one seek.
	StoreRead = 20 * time.Microsecond
	// Item covers decoding one item of a list.
	Item = 3 * time.Microsecond
	// Signature covers one signature recovery or one signing.
	Signature = 60 * time.Microsecond
	// Certificate covers signing a statement and verifying the signatures of the other replicas.
	Certificate = 3 * Signature
	// JSONByte covers decoding or encoding one byte.
	JSONByte = 10 * time.Nanosecond
	// RawByte covers scanning, hashing, encrypting or copying one byte.
	RawByte = 3 * time.Nanosecond
	// MaxJob is the size of the jobs into which long work is divided.
	MaxJob = 500 * time.Microsecond
)

// Multiply returns the cost of count units of work.
func Multiply(count int, unit time.Duration) time.Duration {
	return time.Duration(int64(count) * int64(unit))
}

// EstimateClaimRead returns the cost of reading the checkpoints of one claim.
func EstimateClaimRead(segmentCount int) time.Duration {
	return 5*time.Microsecond + Multiply(segmentCount, 16*time.Nanosecond)
}
