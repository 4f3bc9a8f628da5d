package api

import (
	"context"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// The constructors in this file define the common shapes of methods, each with its accounting.

const lookupCost = cost.Request + cost.StoreRead

type noParams struct{}

type keyParams[Key any] struct{ Key Key }

// newLocalQuery defines a method that has no parameters and needs no read barrier.
func newLocalQuery[Result any](name string, work admission.Kind, query func(*server) (Result, error)) Method {
	return newMethod[Result](name, work, 0, func(c *call, _ *noParams) error {
		c.answerLocally(cost.Request, func() (any, error) { return query(c.server) })
		return nil
	})
}

// newSummaryQuery defines a linearizable read of the published counters.
func newSummaryQuery[Result any](name string, selectResult func(*protocol.Summary) Result) Method {
	return newMethod[Result](name, admission.KindStatus, 0, func(c *call, _ *noParams) error {
		c.answerLinearizably(cost.Request, func() (any, error) {
			summary, _ := c.server.replica.Watch()
			return selectResult(&summary), nil
		})
		return nil
	})
}

// accessFunc is Replica.ViewMachine or Replica.ReadArchive.
type accessFunc[Source any] func(Replica, func(Source)) error

func newLookup[Source, Key, Result any](
	name string, work admission.Kind, access accessFunc[Source], find func(Source, Key) Result,
) Method {
	return newMethod[Result](name, work, 1, func(c *call, params *keyParams[Key]) error {
		answerLookup(c, access, find, params.Key)
		return nil
	})
}

func answerLookup[Source, Key, Result any](c *call, access accessFunc[Source], find func(Source, Key) Result, key Key) {
	c.answerLinearizably(lookupCost, func() (result any, err error) {
		err = access(c.server.replica, func(source Source) { result = find(source, key) })
		return result, err
	})
}

// newMachineLookup defines a linearizable read of one value from the state machine.
func newMachineLookup[Key, Result any](
	name string, work admission.Kind, find func(*tournament.Machine, Key) Result,
) Method {
	return newLookup(name, work, Replica.ViewMachine, find)
}

// newArchiveLookup defines a linearizable read of one value from the stored history.
func newArchiveLookup[Key, Result any](
	name string, work admission.Kind, find func(tournament.Archive, Key) Result,
) Method {
	return newLookup(name, work, Replica.ReadArchive, find)
}

func newPage[Source, T any](
	name string, work admission.Kind, access accessFunc[Source], getPage pageFunc[Source, T],
) Method {
	return newMethod[protocol.Page[T]](name, work, 0, func(c *call, params *pageParams) error {
		answerPage(c, *params, newChunkReader(c, access, getPage))
		return nil
	})
}

// newMachinePage defines a paged list of the state machine.
func newMachinePage[T any](name string, work admission.Kind, getPage pageFunc[*tournament.Machine, T]) Method {
	return newPage(name, work, Replica.ViewMachine, getPage)
}

// newArchivePage defines a paged list of the stored history.
func newArchivePage[T any](name string, work admission.Kind, getPage pageFunc[tournament.Archive, T]) Method {
	return newPage(name, work, Replica.ReadArchive, getPage)
}

// newCertificateQuery defines a linearizable read that may wait for one round of the other replicas' signatures.
func newCertificateQuery[Key, Result any](
	name string, query func(context.Context, *server, Key) (Result, error),
) Method {
	return newMethod[Result](name, admission.KindCertificate, 1, func(c *call, params *keyParams[Key]) error {
		c.answerLinearizably(lookupCost+cost.Certificate, func() (any, error) {
			return query(c.session.Context(), c.server, params.Key)
		})
		return nil
	})
}
