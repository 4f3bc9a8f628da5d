package api

import (
	"encoding/json"
	"fmt"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

// EpochSelector is an epoch or "latest".
type EpochSelector struct {
	epoch    protocol.Uint64
	isLatest bool
}

func (e *EpochSelector) UnmarshalText(text []byte) error {
	if e.isLatest = string(text) == "latest"; e.isLatest {
		return nil
	}
	if err := e.epoch.UnmarshalText(text); err != nil || len(text) == 0 {
		return fmt.Errorf(`epoch is %.32q, expected a 64-bit hex quantity or "latest"`, text)
	}
	return nil
}

func (s *server) getResolvedEpoch() protocol.Uint64 {
	summary, _ := s.replica.Watch()
	return summary.ResolvedEpoch
}

func (s *server) getRoot(c *call) error {
	var selector EpochSelector
	var seenEpoch *protocol.Uint64
	if err := c.DecodeParams(1, &selector, &seenEpoch); err != nil {
		return err
	}
	s.findRoot(c, selector, seenEpoch)
	return nil
}

// findRoot answers locally if the root has resolved here, or if the client accepts any root from seenEpoch on.
func (s *server) findRoot(c *call, selector EpochSelector, seenEpoch *protocol.Uint64) {
	answer := func(err error) {
		resolvedEpoch := s.getResolvedEpoch()
		if selector.isLatest {
			selector.epoch = resolvedEpoch
		}
		if err != nil || selector.epoch > resolvedEpoch {
			c.finish(nil, err)
			return
		}
		s.loadRoots(c, selector.epoch, 1, func(roots []json.RawMessage) { c.finish(roots[0], nil) })
	}
	isLocal := selector.epoch <= s.getResolvedEpoch()
	if selector.isLatest {
		isLocal = seenEpoch != nil && *seenEpoch <= s.getResolvedEpoch() && s.replica.CheckReady() == nil
	}
	if isLocal {
		answer(s.checkCaughtUp())
	} else {
		c.session.AfterRootBarrier(answer)
	}
}

// checkCaughtUp lets a replica that has only lost its majority go on serving resolved roots, which never change.
func (s *server) checkCaughtUp() error {
	if err := s.replica.CheckReady(); protocol.GetReason(err) == protocol.ReasonRecovering {
		return err
	}
	return nil
}

// loadRoots passes between 1 and count resolved, certified roots to resume, or finishes the call with an error.
func (s *server) loadRoots(c *call, from protocol.Uint64, count int, resume func([]json.RawMessage)) {
	if roots := s.roots.getCachedItems(from, count); len(roots) == count {
		resume(roots)
		return
	}
	go func() { // Certification waits for other replicas.
		c.reserveMemory(goroutineBytes)
		if roots, err := s.roots.loadItems(c.session.Context(), s.roots.selectLane(c.session), from, count); err != nil {
			c.finish(nil, err)
		} else {
			resume(roots)
		}
	}()
}

func (s *server) getRoots(c *call) error {
	var params pageParams
	if err := c.DecodeParams(0, &params.cursor, &params.limit); err != nil {
		return err
	}
	c.scheduleAfterBarrier(func() {
		resolvedEpoch := s.getResolvedEpoch()
		page := protocol.Page[json.RawMessage]{Items: []json.RawMessage{}}
		if params.cursor > resolvedEpoch {
			c.finish(page, nil)
			return
		}
		count := min(params.getLimit(), maxLoadCount, int(resolvedEpoch-params.cursor+1))
		s.loadRoots(c, params.cursor, count, func(roots []json.RawMessage) {
			if page.Items = roots; params.cursor+protocol.Uint64(len(roots)) <= resolvedEpoch {
				page.Next = new(params.cursor + protocol.Uint64(len(roots)))
			}
			c.session.Schedule(admission.CostRequest, func() { c.finishQuery(func() (any, error) { return page, nil }) })
		})
	})
	return nil
}
