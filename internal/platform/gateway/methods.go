package gateway

import (
	"context"
	"reflect"
	"slices"
	"strings"
)

// ListMethods returns the JSON-RPC parameter types of each method that go-ethereum's server registers for receiver.
func ListMethods(namespace string, receiver any) map[string][]reflect.Type {
	methods := map[string][]reflect.Type{}
	isContext := func(parameter reflect.Type) bool { return parameter == reflect.TypeFor[context.Context]() }
	for method := range reflect.TypeOf(receiver).Methods() {
		name := namespace + "_" + strings.ToLower(method.Name[:1]) + method.Name[1:]
		methods[name] = slices.DeleteFunc(slices.Collect(method.Type.Ins())[1:], isContext)
	}
	return methods
}
