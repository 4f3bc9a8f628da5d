package tournament

import (
	"fmt"

	"arbiter/protocol"
)

// Archive answers the queries that need only the store. In every paged query of this package, from is an inclusive
// cursor, 0 starts at the first item, and a limit outside 1 to protocol.MaxPageSize means protocol.MaxPageSize.
type Archive struct {
	domain *protocol.Domain
	reader Reader
}

// NewArchive returns the archive of the state in reader.
func NewArchive(domain *protocol.Domain, reader Reader) Archive { return Archive{domain, reader} }

// GetRoot returns the root of an epoch without a certificate, or nil if the epoch is unresolved.
func (a Archive) GetRoot(epoch protocol.Uint64) *protocol.Root {
	if epoch == 0 {
		return &protocol.Root{
			Root: a.domain.GenesisRoot, ClaimID: a.domain.GenesisHash, L2BlockNumber: a.domain.AnchorBlock,
		}
	}
	return readRecord(a.reader, tableRoot.makeKey(epoch), visitRoot)
}

// GetRoots returns the roots of consecutive resolved epochs, without certificates.
func (a Archive) GetRoots(from protocol.Uint64, limit int) protocol.Page[protocol.Root] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Root) bool) {
		if from == 0 && !yield(0, *a.GetRoot(0)) {
			return
		}
		var root protocol.Root
		for _, value := range a.reader.Scan(tableRoot.makeKey(from), tableRoot.makeUpperBound()) {
			decodeRecord(value, visitRoot, &root)
			if !yield(root.Epoch, root) {
				return
			}
		}
	}, limit)
}

// GetSeal returns the inputs root of an epoch, or nil if it has no seal.
func (a Archive) GetSeal(epoch protocol.Uint64) *protocol.Hash {
	if data := a.reader.Get(tableSeal.makeKey(epoch)); data != nil {
		return new(protocol.Hash(data))
	}
	return nil
}

// maxClaimIDsPerPage bounds the size of a page of events that describes a large removal.
const maxClaimIDsPerPage = 8 * protocol.MaxTargets

// GetEvents returns consecutive events, or a cursor_expired error if event number from is no longer retained.
// A page of large events can be shorter than limit.
func (a Archive) GetEvents(from protocol.Uint64, limit int) (protocol.Page[protocol.Event], error) {
	var next *protocol.Uint64
	page := collectPage(func(yield func(protocol.Uint64, protocol.Event) bool) {
		claimIDCount := 0
		for number, event := range eventList.scanItems(a.reader, from) {
			claimIDCount += len(event.ClaimIDs)
			if claimIDCount > maxClaimIDsPerPage || !yield(number, event) {
				next = new(number)
				return
			}
		}
	}, limit)
	page.Next = next
	if from == 0 || (len(page.Items) > 0 && page.Items[0].Number == from) {
		return page, nil
	}
	if trimmed := a.readHeader().events.trimmed; from <= trimmed {
		return protocol.Page[protocol.Event]{}, protocol.Errorf(protocol.ReasonCursorExpired,
			"event %d is no longer retained; the oldest retained event is %d", from, trimmed+1)
	}
	return page, nil
}

// findSequence returns the sequence of an accepted submission, or 0 if its result is not retained.
func (a Archive) findSequence(id protocol.Hash) protocol.Uint64 {
	if data := a.reader.Get(tableResultID.makeHashKey(id)); data != nil {
		return decodeNumber(data)
	}
	return 0
}

// GetResult returns the result of an accepted submission, or nil if it is unknown or has expired.
func (a Archive) GetResult(id protocol.Hash) *protocol.Result {
	if sequence := a.findSequence(id); sequence != 0 {
		return resultList.getItem(a.reader, sequence)
	}
	return nil
}

// GetResults returns the retained results by sequence.
func (a Archive) GetResults(from protocol.Uint64, limit int) protocol.Page[protocol.Result] {
	return collectPage(resultList.scanItems(a.reader, from), limit)
}

// GetDeposits returns deposits by number.
func (a Archive) GetDeposits(from protocol.Uint64, limit int) protocol.Page[protocol.DepositRecord] {
	page := collectPage(depositList.scanItems(a.reader, from), limit)
	for index := range page.Items {
		deposit := &page.Items[index]
		copy(deposit.Signature[:], a.reader.Get(tableDepositProof.makeKey(deposit.Number)))
	}
	return page
}

// GetPayouts returns payouts by number.
func (a Archive) GetPayouts(from protocol.Uint64, limit int) protocol.Page[protocol.Payout] {
	return collectPage(payoutList.scanItems(a.reader, from), limit)
}

// GetEliminations returns eliminations by number.
func (a Archive) GetEliminations(from protocol.Uint64, limit int) protocol.Page[protocol.Elimination] {
	return collectPage(func(yield func(protocol.Uint64, protocol.Elimination) bool) {
		for number, record := range eliminationList.scanItems(a.reader, from) {
			if !yield(number, record.Elimination) {
				return
			}
		}
	}, limit)
}

// GetCheckpoints returns the checkpoints of a claim that is pending, resolved or cited as evidence. For other
// claims it returns nil once their garbage is collected. The caller must not modify the result.
func (a Archive) GetCheckpoints(claimID protocol.Hash) []protocol.Hash {
	return decodeCheckpoints(claimID, a.reader.Get(tableBody.makeHashKey(claimID)))
}

// decodeCheckpoints returns nil if body, the claim's value in tableBody, is nil.
func decodeCheckpoints(claimID protocol.Hash, body []byte) []protocol.Hash {
	if proposal := decodeSubmission(tableBody.makeHashKey(claimID), body); proposal != nil {
		return proposal.Propose.Checkpoints
	}
	return nil
}

// GetDivergences compares each claim's checkpoints with those of a reference claim.
// It returns nil if GetCheckpoints does for the reference.
func (a Archive) GetDivergences(referenceID protocol.Hash, claimIDs []protocol.Hash) []protocol.Divergence {
	reference := a.GetCheckpoints(referenceID)
	if reference == nil {
		return nil
	}
	divergences := make([]protocol.Divergence, len(claimIDs))
	for index, claimID := range claimIDs {
		divergences[index].ClaimID = claimID
		for segment, checkpoint := range a.GetCheckpoints(claimID) {
			if checkpoint != reference[segment] {
				divergences[index].Segment = new(protocol.Uint64(segment))
				break
			}
		}
	}
	return divergences
}

func (a Archive) readSubmission(key []byte) *protocol.Submission {
	return decodeSubmission(key, a.reader.Get(key))
}

func decodeSubmission(key, data []byte) *protocol.Submission {
	if data == nil {
		return nil
	}
	submission, err := protocol.DecodeSubmission(data)
	if err != nil {
		panic(fmt.Sprintf("decode the stored submission at key %x: %v", key, err))
	}
	return submission
}
