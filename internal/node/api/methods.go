package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

const submitMethodName = "arbiter_submit"

// handler runs in a job. It returns an error for an invalid request, and otherwise finishes the call, now or later.
type handler func(*call) error

type method struct {
	handle   handler
	duration prometheus.Observer
}

func (s *server) listMethods() map[string]method {
	type machine = tournament.Machine
	type archive = tournament.Archive
	view, read := s.replica.ViewMachine, s.replica.ReadArchive
	methods := map[string]method{}
	for name, handle := range map[string]handler{
		submitMethodName:          s.submitJSON,
		"arbiter_getRoot":         s.getRoot,
		"arbiter_getRoots":        s.getRoots,
		"arbiter_getRootForBlock": handleLookup(view, s.getEpochOfBlock),
		"arbiter_getLedger":       handleSummary(func(summary protocol.Summary) any { return summary.Ledger }),
		"arbiter_getSummary":      handleSummary(func(summary protocol.Summary) any { return summary }),
		"arbiter_getConfig":       handleLocally(s.getConfig),
		"arbiter_getStatus":       handleLocally(func(*call) (any, error) { return s.replica.Status(), nil }),
		"arbiter_ping":            handleLocally(func(*call) (any, error) { return true, s.replica.CheckReady() }),
		"arbiter_getEpoch":        handleLookup(view, (*machine).GetEpoch),
		"arbiter_getEpochs":       handleMachinePage((*machine).GetEpochs),
		"arbiter_getClaim":        handleLookup(view, (*machine).GetClaim),
		"arbiter_getClaims":       s.getClaims,
		"arbiter_getBackers":      s.getBackers,
		"arbiter_getCheckpoints":  handleLookup(read, archive.GetCheckpoints),
		"arbiter_getDivergences":  s.getDivergences,
		"arbiter_getTournament":   handleLookup(view, (*machine).GetTournament),
		"arbiter_getTournaments":  handleMachinePage((*machine).GetTournaments),
		"arbiter_getAccount":      handleLookup(view, (*machine).GetAccount),
		"arbiter_getAccounts":     handleMachinePage((*machine).GetAccounts),
		"arbiter_getDeposits":     handleArchivePage(archive.GetDeposits),
		"arbiter_getPayouts":      handleArchivePage(archive.GetPayouts),
		"arbiter_getEliminations": handleArchivePage(archive.GetEliminations),
		"arbiter_getEvidence":     handleLookup(read, archive.GetEvidence),
		"arbiter_getSubmission":   handleLookup(read, archive.GetResult),
		"arbiter_getSubmissions":  handleArchivePage(archive.GetResults),
		"arbiter_getEvents":       s.getEvents,
		"arbiter_getChallenge":    requireSocket(handleLocally(func(c *call) (any, error) { return c.session.Challenge(), nil })),
		"arbiter_authenticate":    requireSocket(authenticateSession),
		"arbiter_subscribe":       requireSocket(s.handleSubscribe("arbiter_subscription")),
		"arbiter_unsubscribe":     requireSocket(cancelSubscription),
		// viem's WebSocket transport subscribes only under these names.
		"eth_subscribe":   requireSocket(s.handleSubscribe("eth_subscription")),
		"eth_unsubscribe": requireSocket(cancelSubscription),
	} {
		methods[name] = method{handle, s.metrics.durations.WithLabelValues(name)}
	}
	for _, registered := range registeredMethods {
		methods[registered.Name] = method{registered.start, s.metrics.durations.WithLabelValues(registered.Name)}
	}
	return methods
}

func (s *server) dispatchCall(c *call, byteCount int) {
	// The largest valid request is an indented validity proof.
	maxByteCount := 128<<10 + s.domain.SegmentCount()<<10
	selected, exists := s.methods[c.Method]
	switch {
	case !exists:
		c.reject(jsonrpc.NewMalformedError(jsonrpc.CodeMethodNotFound, "method %.64q does not exist", c.Method))
	case byteCount > maxByteCount:
		c.reject(protocol.Errorf(protocol.ReasonMalformed, "request has %d bytes, limit %d", byteCount, maxByteCount))
	default:
		if c.duration = selected.duration; byteCount > unchargedBytes {
			c.session.Charge(admission.Cost(byteCount) * admission.CostJSONByte)
		}
		if err := selected.handle(c); err != nil {
			c.reject(err)
		}
	}
}

func (s *server) submitJSON(c *call) error {
	submission := new(protocol.Submission)
	if err := c.DecodeParams(1, submission); err != nil {
		return err
	}
	c.session.Submit(submission, nil, c.finishSubmission)
	return nil
}

// submitBinary needs no job of its own, because decoding costs less than reading the message did.
func (s *server) submitBinary(c *call, encoded []byte) {
	c.duration = s.methods[submitMethodName].duration
	if submission, err := protocol.DecodeSubmission(encoded); err != nil {
		c.reject(err)
	} else {
		c.session.Submit(submission, encoded, c.finishSubmission)
	}
}

func (c *call) finishSubmission(outcome tournament.Outcome) { c.finish(&outcome.Result, outcome.Err) }

func requireSocket(handle handler) handler {
	return func(c *call) error {
		if c.socket == nil {
			return jsonrpc.NewMalformedError(jsonrpc.CodeMethodNotFound, "%s needs a WebSocket connection", c.Method)
		}
		return handle(c)
	}
}

func authenticateSession(c *call) error {
	var identity protocol.Address
	var signature protocol.Signature
	if err := c.DecodeParams(2, &identity, &signature); err != nil {
		return err
	}
	c.finish(true, c.session.Authenticate(identity, signature))
	return nil
}
