package wire

import (
	"context"
	"regexp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"arbiter/protocol"
)

const (
	idHeader      = "arbiter-worker-id"
	genesisHeader = "arbiter-genesis"
)

var idPattern = regexp.MustCompile(`^[\w.:-]{1,80}$`)

// Identity is how a worker introduces itself to an executor. Nothing authenticates it.
type Identity struct {
	// ID passes CheckID.
	ID          string
	GenesisHash protocol.Hash
}

// CheckID returns an error unless id is safe to show in a log or a terminal.
func CheckID(id string) error {
	if !idPattern.MatchString(id) {
		return status.Errorf(codes.InvalidArgument,
			"the worker's ID is %.80q, expected 1 to 80 letters, digits, dots, colons, hyphens or underscores", id)
	}
	return nil
}

// AddToContext returns the context for the worker's calls.
func (i Identity) AddToContext(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, idHeader, i.ID, genesisHeader, i.GenesisHash.Hex())
}

// ReadWorkerID returns the ID of the worker that a handler is serving, if that belongs to the deployment.
func ReadWorkerID(ctx context.Context, genesisHash protocol.Hash) (string, error) {
	getHeader := func(key string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, key), "") }
	if getHeader(genesisHeader) != genesisHash.Hex() {
		return "", status.Errorf(codes.FailedPrecondition, "the executor has another genesis, %s", genesisHash)
	}
	id := getHeader(idHeader)
	return id, CheckID(id)
}
