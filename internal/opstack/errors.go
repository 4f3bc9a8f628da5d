package opstack

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

var (
	// ErrUnknown means that no rollup node gave a usable answer. It says nothing about any root: retry.
	// Every error of a query for roots wraps it.
	ErrUnknown = errors.New("rollup data is unknown")
	// ErrLagging is the ErrUnknown of a node that answers but whose finalized head is before the requested block.
	ErrLagging = fmt.Errorf("%w: the rollup node is lagging", ErrUnknown)
	// ErrPruned is the ErrUnknown of a node that has deleted the requested block or its state.
	ErrPruned = fmt.Errorf("%w: the rollup node has pruned the block", ErrUnknown)
	// ErrHistoryChanged is the ErrUnknown of a node that has replaced a block that it had reported as finalized.
	ErrHistoryChanged = fmt.Errorf("%w: the rollup node has replaced a finalized block", ErrUnknown)

	errTimeout = errors.New("no response")
)

// JSON-RPC error codes, from EIP-1474.
const (
	methodNotFoundCode = -32601
	limitExceededCode  = -32005
)

// op-node wraps the errors of its execution client as text and drops their codes, so only the text identifies these
// conditions. The patterns cover geth, reth and the reference rollup. They select a faster reaction, never a root.
var (
	prunedPattern      = regexp.MustCompile(`pruned|missing trie node|historical state|proof window|no longer retained`)
	rateLimitedPattern = regexp.MustCompile(`(?i)rate.?limit|too many requests`)
	// resultLimitPattern matches an error that has limitExceededCode, but recurs until the request is smaller.
	resultLimitPattern = regexp.MustCompile(`(returned|covers) more than|response size|block range`)
)

func isPruned(err error) bool {
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	return isRPCError && prunedPattern.MatchString(rpcError.Error())
}

func isRateLimited(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		return httpError.StatusCode == http.StatusTooManyRequests
	}
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	return isRPCError && !resultLimitPattern.MatchString(rpcError.Error()) &&
		(rpcError.ErrorCode() == limitExceededCode || rateLimitedPattern.MatchString(rpcError.Error()))
}

// isMethodRefused reports whether a node or its gateway does not offer a method.
func isMethodRefused(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		return httpError.StatusCode < http.StatusInternalServerError && !isRateLimited(err)
	}
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	return isRPCError && rpcError.ErrorCode() == methodNotFoundCode
}

// isDataError reports whether the node itself has answered that it lacks the data.
func isDataError(err error) bool {
	return isNodeError(err) || errors.Is(err, ErrLagging) || errors.Is(err, ErrHistoryChanged)
}

func isNodeError(err error) bool {
	_, isRPCError := errors.AsType[rpc.Error](err)
	return isRPCError && !isRateLimited(err)
}

// isUnexplained reports whether the node refused a block without saying if the block is too new or too old.
func isUnexplained(err error) bool {
	return isNodeError(err) && (!isPruned(err) || strings.Contains(err.Error(), "not produced yet"))
}

func newLaggingError(epoch, finalizedBlock protocol.Uint64) error {
	return fmt.Errorf("%w: epoch %d ends after finalized block %d", ErrLagging, epoch, finalizedBlock)
}
