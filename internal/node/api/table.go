package api

import (
	"cmp"
	"reflect"
	"slices"

	"arbiter/internal/node/admission"
)

// Method describes a public JSON-RPC method.
type Method struct {
	Name   string
	Params []Param
	// Result is the type whose JSON the method returns. A pointer can be null.
	Result         reflect.Type
	NeedsWebSocket bool
	// Work selects the queue in which a call waits.
	Work admission.Kind

	// start decodes the parameters and schedules the call. It returns an error for an invalid request.
	start func(*call) error
}

// Param describes a positional parameter of a method, or a path value of a route.
type Param struct {
	Name       string
	Type       reflect.Type
	IsRequired bool
}

// Route describes a public HTTP route.
type Route struct {
	Method string
	// Path has one "{name}" for each element of Params.
	Path   string
	Params []Param
}

// registeredMethods is written only during package initialization.
var registeredMethods []Method

// registerMethods adds methods to the API. Each file calls it from an init function.
func registerMethods(methods ...Method) { registeredMethods = append(registeredMethods, methods...) }

// ListMethods returns every public method, ordered by name.
func ListMethods() []Method {
	compareNames := func(a, b Method) int { return cmp.Compare(a.Name, b.Name) }
	return slices.SortedFunc(slices.Values(registeredMethods), compareNames)
}

// ListRoutes returns the routes other than JSON-RPC itself. "/" stands for all routes of the dashboard.
func ListRoutes() []Route {
	epoch := Param{Name: "epoch", Type: reflect.TypeFor[EpochSelector](), IsRequired: true}
	return []Route{
		{Method: "GET", Path: "/v1/roots/{epoch}", Params: []Param{epoch}},
		{Method: "GET", Path: "/healthz"},
		{Method: "GET", Path: "/readyz"},
		{Method: "GET", Path: "/"},
		{Method: "OPTIONS", Path: "/"},
	}
}

// newMethod defines a method whose positional parameters are the exported fields of the struct P. The first
// requiredCount are required. handle must not block and must cost no more than the decoding did: it schedules the work.
func newMethod[Result, P any](
	name string, work admission.Kind, requiredCount int, handle func(*call, *P) error,
) Method {
	method := Method{Name: name, Result: reflect.TypeFor[Result](), Work: work}
	for index, field := range reflect.VisibleFields(reflect.TypeFor[P]()) {
		param := Param{Name: field.Name, Type: field.Type, IsRequired: index < requiredCount}
		method.Params = append(method.Params, param)
	}
	paramCount := len(method.Params)
	method.start = func(c *call) error {
		params := new(P)
		targets := make([]any, paramCount)
		for index := range targets {
			targets[index] = reflect.ValueOf(params).Elem().Field(index).Addr().Interface()
		}
		if err := c.DecodeParams(requiredCount, targets...); err != nil {
			return err
		}
		return handle(c, params)
	}
	return method
}

// nameKey names the only parameter of a method that takes keyParams.
func (m Method) nameKey(name string) Method {
	m.Params[0].Name = name
	return m
}

func (m Method) requireWebSocket() Method {
	m.NeedsWebSocket = true
	return m
}
