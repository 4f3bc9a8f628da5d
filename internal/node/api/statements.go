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
		newMethod[[]protocol.Signature]("arbiter_certifyStatement", admission.KindCertificate, 2, certifyStatement))
}

type statementParams struct {
	Statement protocol.Statement
	Signers   []protocol.Address
}

// certifyStatement needs no read barrier, because each voter has its own.
func certifyStatement(c *call, params *statementParams) error {
	if err := params.Statement.Validate(); err != nil {
		return err
	} else if count := len(params.Signers); count == 0 || count > maxSignerCount {
		return protocol.Errorf(protocol.ReasonMalformed, "signers has %d entries, expected 1 to %d",
			count, maxSignerCount)
	}
	readCost := cost.Multiply(int(params.Statement.Count)*len(params.Signers), cost.Item)
	c.session.Schedule(c.work, lookupCost+cost.Certificate+readCost, func() {
		c.finishQuery(func() (any, error) {
			return c.server.replica.CertifyStatement(c.session.Context(), params.Statement, params.Signers)
		})
	})
	return nil
}
