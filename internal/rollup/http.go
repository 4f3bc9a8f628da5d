package rollup

import (
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/gateway"
	"arbiter/protocol"
)

func newNamespaces(store *store, access *chainAccess) map[string]any {
	return map[string]any{
		"eth":      &ethAPI{store: store, access: access},
		"optimism": &optimismAPI{store: store},
		"rollup":   &rollupAPI{store: store, access: access},
	}
}

func newGateway(settings *Config, access *chainAccess) (*gateway.Server, error) {
	handler := rpc.NewServer()
	for namespace, receiver := range newNamespaces(access.store, access) {
		if err := handler.RegisterName(namespace, receiver); err != nil {
			return nil, err
		}
	}
	server := gateway.New(gateway.Options{
		PriorityToken: settings.PriorityToken, MaxBatchSize: protocol.MaxSegmentCount,
	})
	server.HandleRPC(handler)
	registerDownloads(server, access.store, settings.DownloadMbps)
	return server, nil
}

// ListMethods returns the parameter types of each JSON-RPC method, by name.
func ListMethods() map[string][]reflect.Type {
	methods := map[string][]reflect.Type{}
	for namespace, receiver := range newNamespaces(nil, nil) {
		for method := range reflect.TypeOf(receiver).Methods() {
			name := namespace + "_" + strings.ToLower(method.Name[:1]) + method.Name[1:]
			methods[name] = slices.DeleteFunc(slices.Collect(method.Type.Ins())[1:], func(parameter reflect.Type) bool {
				return parameter == reflect.TypeFor[context.Context]()
			})
		}
	}
	return methods
}
