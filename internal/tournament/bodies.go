package tournament

// maxBodyBatchBytes bounds the checkpoints that one call of readBodies holds in memory.
const maxBodyBatchBytes = 1 << 20

// getCheckpointBytes returns the size of one claim's checkpoints.
func (m *Machine) getCheckpointBytes() int { return m.domain.SegmentCount() * hashSize }

// getBodyBatchLength returns the largest number of claims for one call of readBodies.
func (m *Machine) getBodyBatchLength() int { return max(1, maxBodyBatchBytes/m.getCheckpointBytes()) }

// readBodies returns the value in tableBody of each claim.
func (m *Machine) readBodies(claims []*claim) [][]byte {
	keys := make([][]byte, len(claims))
	for index, c := range claims {
		keys[index] = tableBody.makeHashKey(c.id)
	}
	return m.store.GetAll(keys)
}

// isArchived reports whether the body of an ended claim is kept.
func (c *claim) isArchived() bool { return c.status == statusResolved || c.isEvidence }

// prefetchArchivedBodies returns the bodies of the archived claims that the budget is expected to cover at the start
// of queue, which include queue[0]. The estimate affects no write.
func (m *Machine) prefetchArchivedBodies(queue []*claim, budget int) map[*claim][]byte {
	const operationsWithoutBody = 6
	claimCost := operationsWithoutBody + m.getCheckpointBytes()/copiedBytesPerOperation
	var archived []*claim
	for _, c := range queue[:min(len(queue), 1+budget/claimCost, m.getBodyBatchLength())] {
		if c.isArchived() {
			archived = append(archived, c)
		}
	}
	bodies := make(map[*claim][]byte, len(archived))
	for index, body := range m.readBodies(archived) {
		bodies[archived[index]] = body
	}
	return bodies
}
