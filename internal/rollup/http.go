package rollup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func newNamespaces(store *store, access *chainAccess, epochInterval time.Duration) map[string]any {
	return map[string]any{
		"eth":      &ethAPI{store: store, access: access},
		"optimism": &optimismAPI{store: store},
		"rollup":   &rollupAPI{store: store, access: access, epochInterval: epochInterval},
	}
}

func newGateway(
	settings *Config, access *chainAccess, limit *bandwidthLimit, getRevokedSerials func() []protocol.Hash,
) (*gateway.Server, error) {
	handler := rpc.NewServer()
	for namespace, receiver := range newNamespaces(access.store, access, time.Duration(settings.EpochInterval)) {
		if err := handler.RegisterName(namespace, receiver); err != nil {
			return nil, err
		}
	}
	nodeID, err := computeNodeID(settings)
	if err != nil {
		return nil, err
	}
	certificate, err := settings.RPCTLS.Load()
	if err != nil {
		return nil, fmt.Errorf("rpc_tls: %w", err)
	}
	server := gateway.New(gateway.Options{
		Certificate: certificate, GetRevokedSerials: getRevokedSerials,
		PriorityToken: settings.PriorityToken, MaxBatchSize: protocol.MaxSegmentCount,
		Header: http.Header{opstack.NodeIDHeader: {nodeID}},
	})
	server.HandleRPC(handler)
	server.Handle("GET "+opstack.TracePath+"{epoch}", http.HandlerFunc(access.store.serveTraces))
	registerDownloads(server, access.store, limit)
	return server, nil
}

// computeNodeID returns a value that survives a restart. It is not stored, because nodes may start from copies of one
// directory.
func computeNodeID(settings *Config) (string, error) {
	var name string
	if replication := settings.Replication; replication != nil {
		identity, err := replication.TLS.Load(pki.RoleRollup)
		if err != nil {
			return "", err
		}
		name = identity.Name
	}
	host, hostErr := os.Hostname()
	directory, pathErr := filepath.Abs(string(settings.DataDir))
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", name, host, directory))
	return hex.EncodeToString(digest[:16]), errors.Join(hostErr, pathErr)
}

// ListMethods returns the parameter types of each JSON-RPC method, by name.
func ListMethods() map[string][]reflect.Type {
	methods := map[string][]reflect.Type{}
	for namespace, receiver := range newNamespaces(nil, nil, 0) {
		maps.Copy(methods, gateway.ListMethods(namespace, receiver))
	}
	return methods
}
