package api

import (
	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const submitMethodName = "arbiter_submit"

func init() {
	type machine = tournament.Machine
	type archive = tournament.Archive
	registerMethods(
		newMethod[protocol.Result](submitMethodName, admission.KindSubmission, 1, submitJSON),

		newLocalQuery("arbiter_getConfig", admission.KindSetup, (*server).getConfig),
		newMethod[protocol.Hash]("arbiter_getChallenge", admission.KindSetup, 0, getChallenge).requireWebSocket(),
		newMethod[bool]("arbiter_authenticate", admission.KindCredential, 2, authenticateSession).requireWebSocket(),

		newLocalQuery("arbiter_ping", admission.KindStatus, (*server).answerPing),
		newLocalQuery("arbiter_getStatus", admission.KindStatus, (*server).getStatus),
		newMethod[*protocol.Root]("arbiter_getRoot", admission.KindStatus, 1, getRoot),
		newSummaryQuery("arbiter_getSummary", func(summary *protocol.Summary) protocol.Summary { return *summary }),
		newSummaryQuery("arbiter_getLedger", func(summary *protocol.Summary) protocol.Ledger { return summary.Ledger }),
		newSubscribeMethod("arbiter"),
		newUnsubscribeMethod("arbiter"),
		// viem's WebSocket transport subscribes only in this namespace.
		newSubscribeMethod("eth"),
		newUnsubscribeMethod("eth"),

		newMethod[protocol.Epoch]("arbiter_getRootForBlock", admission.KindLookup, 1, getRootForBlock),
		newMachineLookup("arbiter_getEpoch", admission.KindLookup, (*machine).GetEpoch).nameKey("Epoch"),
		newMachineLookup("arbiter_getClaim", admission.KindLookup, (*machine).GetClaim).nameKey("ClaimID"),
		newMachineLookup("arbiter_getTournament", admission.KindLookup, (*machine).GetTournament).nameKey("ParentID"),
		newMachineLookup("arbiter_getAccount", admission.KindLookup, (*machine).GetAccount).nameKey("Address"),
		newArchiveLookup("arbiter_getSubmission", admission.KindLookup, archive.GetResult).nameKey("ID"),

		newMethod[protocol.Page[protocol.Root]]("arbiter_getRoots", admission.KindDispute, 0, getRoots),
		newMachinePage("arbiter_getEpochs", admission.KindDispute, (*machine).GetEpochs),
		newMethod[protocol.Page[protocol.Claim]]("arbiter_getClaims", admission.KindDispute, 0, getClaims),
		newMethod[*[]protocol.Divergence]("arbiter_getDivergences", admission.KindDispute, 2, getDivergences),
		newMethod[*[]protocol.Hash]("arbiter_getCheckpoints", admission.KindDispute, 1, getCheckpoints).
			nameKey("ClaimID"),

		newMethod[protocol.Page[protocol.Address]]("arbiter_getBackers", admission.KindDispute, 1, getBackers),
		newMachinePage("arbiter_getTournaments", admission.KindPage, (*machine).GetTournaments),
		newMachinePage("arbiter_getAccounts", admission.KindPage, (*machine).GetAccounts),
		newArchivePage("arbiter_getDeposits", admission.KindPage, archive.GetDeposits),
		newArchivePage("arbiter_getPayouts", admission.KindPage, archive.GetPayouts),
		newArchivePage("arbiter_getEliminations", admission.KindPage, archive.GetEliminations),
		newArchivePage("arbiter_getSubmissions", admission.KindPage, archive.GetResults),
		newArchiveLookup("arbiter_getEvidence", admission.KindPage, archive.GetEvidence).nameKey("EliminationNumber"),
		newMethod[protocol.Page[protocol.Event]]("arbiter_getEvents", admission.KindPage, 0, getEvents),
	)
}

func (s *server) answerPing() (bool, error)           { return true, s.replica.CheckReady() }
func (s *server) getStatus() (protocol.Status, error) { return s.replica.GetStatus(), nil }

func submitJSON(c *call, params *struct{ Submission protocol.Submission }) error {
	err := c.session.CheckSubmissionBacklog()
	if err == nil {
		c.session.Submit(&params.Submission, nil, c.finishSubmission)
	}
	return err
}

// submitBinary decodes without a job, because that costs less than reading the message did.
func submitBinary(c *call, encoded []byte) {
	c.duration = c.server.methods[submitMethodName].duration
	var submission *protocol.Submission
	err := c.session.CheckSubmissionBacklog()
	if err == nil {
		submission, err = protocol.DecodeSubmission(encoded)
	}
	if err != nil {
		c.exchange.freeMemory()
		c.reject(err)
		return
	}
	c.session.Submit(submission, encoded, c.finishSubmission)
}

func (c *call) finishSubmission(outcome tournament.Outcome) {
	c.completeCall(&outcome.Result, outcome.Err)
}

func getChallenge(c *call, _ *noParams) error {
	c.answerLocally(cost.Request, func() (any, error) { return c.session.GetChallenge(), nil })
	return nil
}

type authenticateParams struct {
	Sender    protocol.Address
	Signature protocol.Signature
}

func authenticateSession(c *call, params *authenticateParams) error {
	c.work = c.session.StartAuthentication()
	c.answerLocally(lookupCost+cost.Signature, func() (any, error) {
		return true, c.session.Authenticate(params.Sender, params.Signature)
	})
	return nil
}
