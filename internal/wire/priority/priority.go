// Package priority lets a client prove that it has a server's priority token, without sending it.
//
// A configured URL has the path /priority/TOKEN. In each request, a ticket replaces the token: the time, a nonce and
// their HMAC under the token. A server accepts a ticket once, so recorded traffic gives no priority there.
package priority

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	// PathPrefix precedes a token or a ticket in a URL path.
	PathPrefix = "/priority/"
	// TimeHeader is in each response of a server that accepts tickets. It has the request's arrival, in Unix seconds.
	TimeHeader = "Arbiter-Ticket-Time"
	// labelPrefix and labelSuffix enclose the public label of a token, which its tickets repeat.
	labelPrefix, labelSuffix = "label-", "."
)

const (
	timeSize   = 8
	headerSize = timeSize + 8
	macSize    = 16
	// maxClockOffset is the largest accepted difference between a ticket's time and the server's.
	maxClockOffset = 2 * time.Minute
	// usedTicketCapacity covers maxClockOffset at 1,000 requests a second.
	usedTicketCapacity = 1 << 17
)

// ticketHeader is the time in Unix seconds, and the nonce.
type ticketHeader [headerSize]byte

func (h ticketHeader) computeMAC(token string) []byte {
	digest := hmac.New(sha256.New, []byte(token))
	digest.Write(h[:])
	return digest.Sum(nil)[:macSize]
}

// SplitPath returns the token or ticket in a URL path, or "", and the path without it and PathPrefix.
func SplitPath(path string) (credential, remainder string) {
	suffix, hasPrefix := strings.CutPrefix(path, PathPrefix)
	if !hasPrefix {
		return "", path
	}
	credential, remainder, _ = strings.Cut(suffix, "/")
	return credential, "/" + remainder
}

// FormatLabeledToken returns a token whose tickets tell the server its label, which has no dot.
func FormatLabeledToken(label, secret string) string {
	return labelPrefix + label + labelSuffix + secret
}

// SplitLabel returns the label of a token or a ticket, or "", and the remainder.
func SplitLabel(credential string) (label, remainder string) {
	suffix, hasPrefix := strings.CutPrefix(credential, labelPrefix)
	if label, remainder, hasSuffix := strings.Cut(suffix, labelSuffix); hasPrefix && hasSuffix {
		return label, remainder
	}
	return "", credential
}

// NewTicket returns the credential of one request. serverTime is the current time on the server's clock.
func NewTicket(token string, serverTime time.Time) string {
	var header ticketHeader
	binary.BigEndian.PutUint64(header[:], uint64(serverTime.Unix()))
	_, _ = rand.Read(header[timeSize:]) // It never fails.
	ticket := hex.EncodeToString(append(header[:], header.computeMAC(token)...))
	if label, _ := SplitLabel(token); label != "" {
		return FormatLabeledToken(label, ticket)
	}
	return ticket
}

// Verifier checks the credentials that one server receives. It is safe for concurrent use.
type Verifier struct {
	getToken func(label string) string
	// A ticket from before the second of createdAt is refused: an earlier process may have accepted it.
	createdAt time.Time

	mutex       sync.Mutex
	usedTickets lru.BasicLRU[ticketHeader, struct{}]
}

// NewVerifier returns a verifier that accepts nothing if token is empty.
func NewVerifier(token string) *Verifier {
	return NewLabelVerifier(func(string) string { return token })
}

// NewLabelVerifier returns a verifier of many tokens. getToken returns "" for a label that it refuses.
func NewLabelVerifier(getToken func(label string) string) *Verifier {
	return &Verifier{
		getToken: getToken, createdAt: time.Now(),
		usedTickets: lru.NewBasicLRU[ticketHeader, struct{}](usedTicketCapacity),
	}
}

// AcceptCredential reports whether credential is an unused ticket, or the token itself, which other clients send.
func (v *Verifier) AcceptCredential(credential string) bool {
	label, ticket := SplitLabel(credential)
	token := v.getToken(label)
	return token != "" && (hmac.Equal([]byte(credential), []byte(token)) || v.acceptTicket(token, ticket))
}

func (v *Verifier) acceptTicket(token, encoded string) bool {
	ticket, err := hex.DecodeString(encoded)
	if err != nil || len(ticket) != headerSize+macSize {
		return false
	}
	header := ticketHeader(ticket)
	unixTime := int64(binary.BigEndian.Uint64(ticket))
	// The monotonic age keeps this bound correct after a step of the wall clock.
	startTime := time.Now().Add(-time.Since(v.createdAt))
	if unixTime < startTime.Unix() || time.Since(time.Unix(unixTime, 0)).Abs() > maxClockOffset ||
		!hmac.Equal(ticket[headerSize:], header.computeMAC(token)) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isUsed := v.usedTickets.Contains(header)
	v.usedTickets.Add(header, struct{}{})
	return !isUsed
}
