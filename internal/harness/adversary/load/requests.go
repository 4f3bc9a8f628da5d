package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/node/api"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

const (
	// maxDistinctRequests and maxDistinctBytes bound the requests that one load encodes for all its senders.
	maxDistinctRequests = 64
	maxDistinctBytes    = 32 << 20
	// maxBatchBytes keeps a batch of large requests within the replicas' limit on messages.
	maxBatchBytes  = 4 << 20
	minHeartbeatMs = 50
	// manyHeadersBytes is just below what the servers read of a header.
	manyHeadersBytes = 11 << 10
	futureEpoch      = 1 << 40
)

var pathValuePattern = regexp.MustCompile(`\{\w+\}`)

// requestBuilder generates the arguments of one request from the names and types of its parameters.
type requestBuilder struct {
	plan     *Plan
	load     Load
	domain   *protocol.Domain
	identity *protocol.Signer
	// index distinguishes the requests of one load, so that a cache of one answer does not absorb it.
	index int
}

// encodeRequests returns the requests of each identity, ready to be written to a connection.
func (p *Plan) encodeRequests(load Load, domain *protocol.Domain, identities []*protocol.Signer) ([][][]byte, error) {
	params, exists := listMethods(load.Service)[load.Request]
	if !exists && !load.isRoute() {
		return nil, fmt.Errorf("the %s has no method %q", load.Service, load.Request)
	}
	encodeFor := func(identity *protocol.Signer, maxCount int) (requests [][]byte) {
		for size := 0; len(requests) < maxCount && size < maxDistinctBytes; {
			builder := requestBuilder{plan: p, load: load, domain: domain, identity: identity, index: len(requests)}
			request := builder.encodeRequest(params)
			requests = append(requests, request)
			size += len(request)
		}
		return requests
	}
	if load.Variant == VariantCorrectClaim && load.Length == 0 {
		return adversary.GenerateInParallel(len(identities), func(index int) [][]byte {
			return encodeFor(identities[index], len(p.CorrectClaims))
		}), nil
	}
	return slices.Repeat([][][]byte{encodeFor(identities[0], maxDistinctRequests)}, len(identities)), nil
}

func encodeCall(method string, arguments ...any) []byte {
	encoded, err := jsonrpc.EncodeRequest(1, method, arguments...)
	if err != nil {
		panic(fmt.Sprintf("encode a generated call of %s: %v", method, err))
	}
	return encoded
}

func (b *requestBuilder) encodeRequest(params []api.Param) []byte {
	padding := ""
	if b.load.Size == SizePadded {
		padding = strings.Repeat(" ", b.load.Length)
	}
	headers := "Host: localhost\r\n"
	if b.load.IsForwarded {
		headers += "X-Forwarded-For: 127.0.0.1\r\n"
	}
	for index := int64(0); b.load.Size == SizeManyHeaders && len(headers) < manyHeadersBytes; index++ {
		headers += strconv.FormatInt(index, 36) + ":\n"
	}
	if b.load.isRoute() {
		return fmt.Appendf(nil, "%s HTTP/1.1\r\n%sX-Padding: x%sx\r\n\r\n", b.buildRoute(), headers, padding)
	}
	if b.load.Variant == VariantBinaryJunk && b.load.IsWebSocket {
		// Junk that has no binary form is sent as JSON.
		if encoded, err := jsonrpc.EncodeBinarySubmit(1, b.buildSubmission()); err == nil {
			return encoded
		}
	}
	arguments := make([]any, len(params))
	for index, param := range params {
		arguments[index] = b.buildArgument(index, param)
	}
	body := append([]byte(padding), encodeCall(b.load.Request, arguments...)...)
	if b.load.Size == SizeBatch {
		calls := slices.Repeat([][]byte{body}, min(b.load.Length, maxBatchBytes/len(body)))
		body = fmt.Appendf(nil, "[%s]", bytes.Join(calls, []byte(",")))
	}
	if b.load.IsWebSocket {
		return body
	}
	const format = "%s / HTTP/1.1\r\n%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
	return fmt.Appendf(nil, format, cmp.Or(b.load.HTTPMethod, "POST"), headers, len(body), body)
}

// buildRoute fills in a route's path values. One of unknown type alternates between a number and a hash.
func (b *requestBuilder) buildRoute() string {
	return pathValuePattern.ReplaceAllStringFunc(strings.TrimSuffix(b.load.Request, "{$}"), func(name string) string {
		switch {
		case name == "{epoch}":
			return "1"
		case name == "{segment}":
			return fmt.Sprint(b.index % b.domain.SegmentCount())
		case name == "{address}":
			return b.identity.Address().Hex()
		case name == "{cursor}":
			return "0x0"
		case b.index%2 == 0:
			return "0x1"
		}
		return b.chooseHash().Hex()
	})
}

// chooseHash returns a correct claim for half of the requests, because queries about it are the most expensive.
func (b *requestBuilder) chooseHash() protocol.Hash {
	if b.index%2 == 0 {
		return b.plan.CorrectClaims[b.index/2%len(b.plan.CorrectClaims)].Parent
	}
	return b.plan.Hashes[b.index%len(b.plan.Hashes)]
}

func (b *requestBuilder) getItemCount() int {
	if b.load.Size == SizeMaximal || b.load.Size == SizeBatch || b.load.Size == SizeManyHeaders {
		return protocol.MaxPageSize
	}
	return 1
}

// buildArgument returns a valid value for each type that it knows, and the zero value of any other.
func (b *requestBuilder) buildArgument(position int, param api.Param) any {
	topic, hasHeartbeats := strings.CutSuffix(b.load.Variant, heartbeatSuffix)
	zero := reflect.New(dereferenceType(param.Type)).Interface()
	switch zero.(type) {
	case *hexutil.Uint64:
		if b.load.Variant == VariantFuture {
			return protocol.Uint64(futureEpoch)
		}
		if param.Name == "Limit" || param.Name == "" && position > 0 {
			return protocol.Uint64(b.getItemCount())
		}
		return protocol.Uint64(1)
	case *api.EpochSelector, *rpc.BlockNumber, *rpc.BlockNumberOrHash:
		return []string{"latest", "0x1"}[b.index%2]
	case *protocol.Hash:
		if param.Type.Kind() == reflect.Pointer && b.index%4 == 1 {
			return nil
		}
		return b.chooseHash()
	case *[]protocol.Hash, *[]string:
		if b.load.Size == SizeEmptyItems {
			return b.buildEmptyItems()
		}
		return slices.Repeat(b.plan.Hashes, b.getItemCount()/len(b.plan.Hashes)+1)[:b.getItemCount()]
	case *protocol.Address:
		return b.identity.Address()
	case *[]protocol.Address:
		return []protocol.Address{b.identity.Address()}
	case *protocol.Statement:
		count := protocol.Uint64(min(b.getItemCount(), protocol.MaxBatchReleaseCount))
		return protocol.Statement{Subject: protocol.SubjectReleases, First: 1, Count: count, Nonce: b.chooseHash()}
	case *protocol.Signature:
		return b.identity.SignDigest(b.chooseHash())
	case *protocol.Submission:
		if b.load.Size == SizeEmptyItems {
			return map[string]any{"proveValidity": map[string]any{"receipts": b.buildEmptyItems()}}
		}
		return b.buildSubmission()
	case *protocol.StreamOptions:
		if hasHeartbeats {
			return protocol.StreamOptions{HeartbeatMs: minHeartbeatMs}
		}
		return nil
	case *string:
		return topic
	case *bool:
		return true
	}
	return zero
}

func (b *requestBuilder) buildEmptyItems() json.RawMessage {
	const item = "{},"
	return json.RawMessage("[" + strings.Repeat(item, b.load.Length/len(item)) + "{}]")
}

func (b *requestBuilder) buildSubmission() *protocol.Submission {
	if b.load.Variant != VariantCorrectClaim {
		return b.plan.Junk[b.index%len(b.plan.Junk)]
	}
	claim := b.plan.CorrectClaims[b.index%len(b.plan.CorrectClaims)]
	return adversary.MustSign(b.domain, b.identity, protocol.Submission{Propose: &claim}).Submission
}
