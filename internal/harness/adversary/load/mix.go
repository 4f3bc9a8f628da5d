// Package load generates the public traffic of a benchmark: any method or route, from any class of identity, at any
// message size and in any connection pattern. A Plan is plain data, so that another process or machine can send it.
package load

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"arbiter/internal/platform/config"
)

// Service is the kind of port that receives a load.
type Service string

// The services with a public port.
const (
	ServiceReplica Service = "replica"
	ServiceRollup  Service = "rollup"
	ServiceBridge  Service = "bridge"
)

// IdentityClass selects the keys that authenticate a load's WebSocket connections and sign its submissions.
type IdentityClass string

// The identity classes.
const (
	// IdentityAnonymous does not authenticate.
	IdentityAnonymous IdentityClass = "anonymous"
	// IdentityUnbonded authenticates with keys that have no balance.
	IdentityUnbonded IdentityClass = "unbonded"
	// IdentityOneBonded uses one bonded key on all connections.
	IdentityOneBonded IdentityClass = "one-bonded"
	// IdentityBonded uses many bonded keys.
	IdentityBonded IdentityClass = "bonded"
	// IdentityFormerProver uses bonded keys that have each delivered a fault proof.
	IdentityFormerProver IdentityClass = "former-prover"
)

// Size selects how large a request and its response are.
type Size string

// The sizes.
const (
	// SizeMinimal asks for one item.
	SizeMinimal Size = "minimal"
	// SizeMaximal asks for the longest page, and sends the longest list.
	SizeMaximal Size = "maximal"
	// SizeBatch repeats a maximal request in one JSON-RPC batch.
	SizeBatch Size = "batch"
	// SizePadded adds whitespace, or a header, to a minimal request.
	SizePadded Size = "padded"
	// SizeManyHeaders fills the HTTP header of a maximal request with the shortest distinct fields.
	SizeManyHeaders Size = "many-headers"
	// SizeEmptyItems fills each list with empty objects, which are much larger once decoded.
	SizeEmptyItems Size = "empty-items"
)

// Pattern is how a load uses each of its connections.
type Pattern string

// The patterns.
const (
	// PatternLoop sends the next request when the previous one is answered.
	PatternLoop Pattern = "loop"
	// PatternPipeline sends without waiting for answers, and reads them all.
	PatternPipeline Pattern = "pipeline"
	// PatternReconnect opens a new connection for each request.
	PatternReconnect Pattern = "reconnect"
	// PatternDisconnect is PatternReconnect without waiting for the answer.
	PatternDisconnect Pattern = "disconnect"
	// PatternHold sends one request and keeps reading, which suits a subscription.
	PatternHold Pattern = "hold"
	// PatternSlowRead and PatternNoRead send a few requests, and read the answers slowly or never.
	PatternSlowRead Pattern = "slow-read"
	PatternNoRead   Pattern = "no-read"
	// PatternSlowWrite sends most of a request, and the rest one byte at a time.
	PatternSlowWrite Pattern = "slow-write"
	// PatternHandshake replays a TLS ClientHello and disconnects at the reply, which costs the sender no cryptography.
	PatternHandshake Pattern = "handshake"
	// PatternAbandon is PatternHandshake at a fixed rate, so that a slow server does not slow the arrivals.
	PatternAbandon Pattern = "abandon"
	// PatternIdle opens a TCP connection and sends nothing.
	PatternIdle Pattern = "idle"
	// These send only WebSocket pings, empty fragments of one message, or TLS key updates. Without a WebSocket they
	// send a few requests and keep reading.
	PatternPing      Pattern = "ping"
	PatternFragments Pattern = "fragments"
	PatternKeyUpdate Pattern = "key-update"
)

func (p Pattern) sendsOnlyFrames() bool {
	return p == PatternPing || p == PatternFragments || p == PatternKeyUpdate
}

var (
	services        = []Service{ServiceReplica, ServiceRollup, ServiceBridge}
	sizes           = []Size{SizeMinimal, SizeMaximal, SizeBatch, SizePadded, SizeManyHeaders, SizeEmptyItems}
	identityClasses = []IdentityClass{
		IdentityAnonymous, IdentityUnbonded, IdentityOneBonded, IdentityBonded, IdentityFormerProver,
	}
	patterns = []Pattern{
		PatternLoop, PatternPipeline, PatternReconnect, PatternDisconnect, PatternHold,
		PatternSlowRead, PatternNoRead, PatternSlowWrite, PatternHandshake, PatternIdle,
		PatternAbandon, PatternPing, PatternFragments, PatternKeyUpdate,
	}
)

const (
	maxConnectionCount = 20_000
	maxBatchLength     = 10_000
	maxPaddingBytes    = 16 << 20
)

// Load is one kind of traffic.
type Load struct {
	Service Service `json:"service"`
	// Request is the name of a Method, or an HTTP route such as "GET /readyz".
	Request string `json:"request"`
	// Variant selects among a method's arguments, such as the topic of a subscription.
	Variant     string        `json:"variant,omitzero"`
	Identity    IdentityClass `json:"identity"`
	IsWebSocket bool          `json:"webSocket"`
	// HTTPMethod replaces POST in a JSON-RPC request over HTTP.
	HTTPMethod string `json:"httpMethod,omitzero"`
	// IsForwarded adds the header with which a reverse proxy marks a request.
	IsForwarded bool `json:"forwarded,omitzero"`
	// HasCredential adds a new connection credential to each handshake. That of an unbonded key is as a forged one.
	HasCredential bool `json:"credential,omitzero"`
	Size          Size `json:"size"`
	// Length is the number of requests for SizeBatch, and of bytes for SizePadded and SizeEmptyItems.
	Length  int     `json:"length,omitzero"`
	Pattern Pattern `json:"pattern"`
	// ConnectionCount is the number of concurrent connections to each instance of the service.
	ConnectionCount int `json:"connections"`
}

func (l Load) String() string {
	transport := "HTTP"
	if l.IsWebSocket {
		transport = "WebSocket"
	}
	return fmt.Sprintf("%d x %s %s %s %s(%s) %s/%d on %s", l.ConnectionCount, l.Identity, transport, l.Pattern,
		l.Request, l.Variant, l.Size, l.Length, l.Service)
}

func (l Load) isRoute() bool { return strings.Contains(l.Request, " /") }

// Validate returns an error that names each invalid field.
func (l Load) Validate() error {
	maxLength := maxPaddingBytes
	if l.Size == SizeBatch {
		maxLength = maxBatchLength
	}
	return errors.Join(
		checkChoice("service", l.Service, services),
		checkChoice("identity", l.Identity, identityClasses),
		checkChoice("size", l.Size, sizes),
		checkChoice("pattern", l.Pattern, patterns),
		config.CheckRequired("request", l.Request),
		config.CheckRange("length", l.Length, 0, maxLength),
		config.CheckRange("connections", l.ConnectionCount, 1, maxConnectionCount),
	)
}

func checkChoice[T ~string](field string, value T, choices []T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %v", field, value, choices)
}
