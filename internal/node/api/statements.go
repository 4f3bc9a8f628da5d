package api

import (
	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

// maxSignerCount exceeds the voters of any deployment.
const maxSignerCount = 64

func init() {
	registerMethods(
		newMethod[[]protocol.BatchSignature]("arbiter_certifyStatement", admission.KindStatement, 2, certifyStatement))
}

type statementParams struct {
	Statement protocol.Statement
	Signers   []protocol.Address
}

// certifyStatement needs no read barrier, because each voter has its own. It holds no worker, because the caller
// selects the voters, and so the duration.
func certifyStatement(c *call, params *statementParams) error {
	if err := params.Statement.Validate(); err != nil {
		return err
	} else if count := len(params.Signers); count == 0 || count > maxSignerCount {
		return protocol.Errorf(protocol.ReasonMalformed, "signers has %d entries, expected 1 to %d",
			count, maxSignerCount)
	}
	voterCost := lookupCost + cost.Certificate + cost.Multiply(int(params.Statement.Count), cost.Item)
	c.session.ScheduleDetached(c.work, cost.Multiply(len(c.server.replica.GetSigners()), voterCost), func() {
		c.finishQuery(func() (any, error) {
			return c.server.replica.CertifyStatement(c.session.Context(), params.Statement, params.Signers)
		})
	})
	return nil
}
