package adversary

import (
	"context"
	"sync"

	"arbiter/client"
	"arbiter/protocol"
)

// maxCheckpointsInFlight bounds the proposals in flight on one connection to 1 MiB.
const maxCheckpointsInFlight = 32 << 10

// SendFlood sends all proposals of the bonded attackers as fast as the arbiter answers, and ignores rejections.
// Attacker i uses connections[i % len(connections)].
func SendFlood(ctx context.Context, connections []Arbiter, attackers []*Attacker) {
	groups := make([][]*Attacker, len(connections))
	for index, attacker := range attackers {
		groups[index%len(groups)] = append(groups[index%len(groups)], attacker)
	}
	var senders sync.WaitGroup
	for index, group := range groups {
		senders.Go(func() { sendProposals(ctx, connections[index], group...) })
	}
	senders.Wait()
}

// sendProposals returns the reason for which the first proposal failed, or "" if it was accepted.
func sendProposals(ctx context.Context, arbiter Arbiter, attackers ...*Attacker) (reason protocol.Reason) {
	var batch []*protocol.Submission
	isFirstBatch := true
	flushBatch := func() {
		if outcomes := arbiter.SubmitAll(ctx, batch); isFirstBatch {
			reason = client.GetRejection(outcomes[0].Err)
		}
		batch = nil
		isFirstBatch = false
	}
	for _, attacker := range attackers {
		batchSize := min(pipelineDepth, maxCheckpointsInFlight/attacker.domain.SegmentCount())
		for index := 0; index < len(attacker.Proposals) && ctx.Err() == nil; index++ {
			batch = append(batch, attacker.BuildSubmission(&attacker.Proposals[index]))
			if len(batch) == batchSize {
				flushBatch()
			}
		}
	}
	if len(batch) > 0 {
		flushBatch()
	}
	return reason
}
