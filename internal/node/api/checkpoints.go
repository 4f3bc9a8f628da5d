package api

import (
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// getCheckpoints answers locally for the last resolved claim. Its checkpoints never change, and each bridge waits for
// them before it accepts the root.
func getCheckpoints(c *call, params *keyParams[protocol.Hash]) error {
	claimID := params.Key
	query := func() (result any, err error) {
		err = c.server.replica.ReadArchive(func(archive tournament.Archive) {
			result = archive.GetCheckpoints(claimID)
		})
		return result, err
	}
	summary, _ := c.server.replica.Watch()
	if claimID == summary.ResolvedClaimID && c.server.checkCaughtUp() == nil {
		c.answerLocally(lookupCost, query)
	} else {
		c.answerLinearizably(lookupCost, query)
	}
	return nil
}
