package load

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"arbiter/internal/bridge"
	"arbiter/internal/node/api"
	"arbiter/internal/node/dashboard"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

// The variants of a method that takes a submission, waits or subscribes.
const (
	// VariantJunk submits Plan.Junk.
	VariantJunk = "junk"
	// VariantBinaryJunk submits Plan.Junk in binary messages, if the load uses a WebSocket.
	VariantBinaryJunk = "binary-junk"
	// VariantFuture makes a long poll wait for an epoch that never resolves.
	VariantFuture = "future"
	// VariantCorrectClaim backs Plan.CorrectClaims, which succeeds once per bonded identity and epoch.
	VariantCorrectClaim = "correct-claim"
	// heartbeatSuffix follows a topic, and requests the most frequent heartbeats.
	heartbeatSuffix = "+heartbeats"
)

// requestKind is a value of Load.Request and Load.Variant.
type requestKind struct{ name, variant string }

// listMethods returns the parameters of each method that a service has registered, so a new method needs no entry here.
func listMethods(service Service) map[string][]api.Param {
	methods := map[string][]api.Param{}
	if service == ServiceReplica {
		for _, method := range api.ListMethods() {
			methods[method.Name] = method.Params
		}
		return methods
	}
	listTypes := rollup.ListMethods
	if service == ServiceBridge {
		listTypes = bridge.ListMethods
	}
	for name, types := range listTypes() {
		methods[name] = make([]api.Param, len(types))
		for index, paramType := range types {
			methods[name][index].Type = paramType
		}
	}
	return methods
}

func listRoutes(service Service) []string {
	switch service {
	case ServiceRollup:
		return []string{"GET /v1/witnesses/{epoch}/{segment}"}
	case ServiceBridge:
		return nil
	}
	routes := dashboard.ListRoutes()
	for _, route := range api.ListRoutes() {
		routes = append(routes, route.Method+" "+route.Path)
	}
	return append(routes, "GET /v1/roots/latest")
}

// listRequests returns every variant of every method of a service, and its routes, in a fixed order.
func listRequests(service Service) (kinds []requestKind) {
	methods := listMethods(service)
	for _, name := range slices.Sorted(maps.Keys(methods)) {
		for _, variant := range listVariants(name, methods[name]) {
			kinds = append(kinds, requestKind{name: name, variant: variant})
		}
	}
	for _, route := range listRoutes(service) {
		kinds = append(kinds, requestKind{name: route})
	}
	return kinds
}

func listVariants(name string, params []api.Param) []string {
	takesSubmission := func(param api.Param) bool {
		return dereferenceType(param.Type) == reflect.TypeFor[protocol.Submission]()
	}
	switch {
	case slices.ContainsFunc(params, takesSubmission):
		return []string{VariantJunk, VariantBinaryJunk, VariantCorrectClaim}
	case strings.Contains(name, "_waitFor"):
		return []string{"", VariantFuture}
	case strings.HasSuffix(name, "_subscribe"):
		return []string{
			protocol.TopicRoots, protocol.TopicRoots + heartbeatSuffix,
			protocol.TopicEvents, protocol.TopicEvents + heartbeatSuffix,
		}
	}
	return []string{""}
}

func dereferenceType(paramType reflect.Type) reflect.Type {
	if paramType.Kind() == reflect.Pointer {
		return paramType.Elem()
	}
	return paramType
}
