package api

import (
	"context"

	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

func adaptHandler[P any](name string, work admission.Kind, requiredCount int, handle handler) Method {
	method := newMethod(name, work, requiredCount, func(*call, *P) error { return nil })
	method.start = handle
	return method
}

type keyParams[Key any] struct{ Key Key }

type rangeParams struct{ Cursor, Limit protocol.Uint64 }

func newLocalQuery[Result any](name string, work admission.Kind, query func(*server) (Result, error)) Method {
	return adaptHandler[struct{}](name, work, 0, handleLocally(func(c *call) (any, error) { return query(c.server) }))
}

func newMachineLookup[Key, Result any](name string, work admission.Kind, find func(*tournament.Machine, Key) Result) Method {
	return adaptHandler[keyParams[Key]](name, work, 1, func(c *call) error { return handleLookup(c.server.replica.ViewMachine, find)(c) })
}

func newArchiveLookup[Key, Result any](name string, work admission.Kind, find func(tournament.Archive, Key) Result) Method {
	return adaptHandler[keyParams[Key]](name, work, 1, func(c *call) error { return handleLookup(c.server.replica.ReadArchive, find)(c) })
}

func newArchivePage[T any](name string, work admission.Kind, getPage func(tournament.Archive, protocol.Uint64, int) protocol.Page[T]) Method {
	return adaptHandler[rangeParams](name, work, 0, handleArchivePage(getPage))
}

func newMachinePage[T any](name string, work admission.Kind, getPage machinePageFunc[T]) Method {
	return adaptHandler[rangeParams](name, work, 0, handleMachinePage(getPage))
}

func newCertificateQuery[Key, Result any](name string, query func(context.Context, *server, Key) (Result, error)) Method {
	return newMethod(name, admission.KindCertificate, 1, func(c *call, params *keyParams[Key]) error {
		c.scheduleAfterBarrier(func() {
			go c.finishQuery(func() (any, error) { return query(c.session.Context(), c.server, params.Key) })
		})
		return nil
	})
}
