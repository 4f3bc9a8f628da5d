package api

import (
	"cmp"
	"encoding/json"
	"fmt"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

// EpochSelector is an epoch or "latest".
type EpochSelector struct {
	epoch    protocol.Uint64
	isLatest bool
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *EpochSelector) UnmarshalText(text []byte) error {
	e.isLatest = string(text) == "latest"
	if e.isLatest {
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

type rootParams struct {
	Epoch     EpochSelector
	SeenEpoch *protocol.Uint64
}

// getRoot answers locally if the root has resolved here, or if the client accepts any root from SeenEpoch on.
func getRoot(c *call, params *rootParams) error {
	s := c.server
	isLocal := params.Epoch.epoch <= s.getResolvedEpoch()
	if params.Epoch.isLatest {
		isLocal = params.SeenEpoch != nil && *params.SeenEpoch <= s.getResolvedEpoch() && s.replica.CheckReady() == nil
	}
	answer := func() { finishWithRoot(c, params) }
	if isLocal {
		c.session.Schedule(c.work, cost.Request, answer)
	} else {
		c.scheduleAfterBarrier(admission.ScopeRoots, cost.Request, answer)
	}
	return nil
}

// checkSeenEpoch refuses a caller that has seen a root which a restore has lost, until its epoch resolves again. In a
// cluster that was never restored, or beyond the sealed epochs, a higher seenEpoch only asks for a linearizable read.
func (s *server) checkSeenEpoch(seenEpoch *protocol.Uint64, summary *protocol.Summary) error {
	if seenEpoch == nil || *seenEpoch <= summary.ResolvedEpoch || *seenEpoch > summary.SealedEpoch ||
		!s.replica.IsRestored() {
		return nil
	}
	return protocol.Errorf(protocol.ReasonRecovering,
		"seenEpoch is %d, but this restored cluster has resolved only epoch %d", *seenEpoch, summary.ResolvedEpoch)
}

func finishWithRoot(c *call, params *rootParams) {
	selector, err := params.Epoch, c.server.checkCaughtUp()
	summary, _ := c.server.replica.Watch()
	resolvedEpoch := summary.ResolvedEpoch
	if selector.isLatest {
		selector.epoch = resolvedEpoch
		err = cmp.Or(err, c.server.checkSeenEpoch(params.SeenEpoch, &summary))
	}
	if err != nil || selector.epoch > resolvedEpoch {
		c.completeCall(nil, err)
		return
	}
	c.server.roots.readItems(c.session, c.work, selector.epoch, 1, func(roots []json.RawMessage, err error) {
		if err != nil {
			c.completeCall(nil, err)
			return
		}
		c.addResultBytes(len(roots[0]), 0)
		c.completeCall(roots[0], nil)
	})
}

// checkCaughtUp lets a replica that has only lost its majority go on serving resolved roots, which never change.
func (s *server) checkCaughtUp() error {
	if err := s.replica.CheckReady(); protocol.GetReason(err) == protocol.ReasonRecovering {
		return err
	}
	return nil
}

func getRoots(c *call, params *pageParams) error {
	c.scheduleAfterBarrier(admission.ScopeRoots, cost.Request, func() { finishWithRoots(c, *params) })
	return nil
}

func finishWithRoots(c *call, params pageParams) {
	resolvedEpoch := c.server.getResolvedEpoch()
	switch {
	case c.isBatchFull():
		c.completeCall(nil, errBatchResultTooLarge)
		return
	case params.Cursor > resolvedEpoch:
		c.completeCall(appendPageSuffix([]byte(pagePrefix), nil), nil)
		return
	}
	count := min(params.getLimit(), maxLoadCount, int(resolvedEpoch-params.Cursor+1))
	if c.session.IsContended(c.work) || c.session.IsContended(admission.KindCertificate) {
		count = min(count, firstChunkLength)
	}
	c.server.roots.readItems(c.session, c.work, params.Cursor, count, func(roots []json.RawMessage, err error) {
		var next *protocol.Uint64
		if end := params.Cursor + protocol.Uint64(len(roots)); end <= resolvedEpoch {
			next = &end
		}
		page := appendPageSuffix(appendElements([]byte(pagePrefix), roots...), next)
		c.addResultBytes(len(page), cost.Multiply(len(page), cost.RawByte))
		c.completeCall(page, err)
	})
}
