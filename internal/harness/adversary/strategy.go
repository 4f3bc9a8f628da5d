package adversary

import (
	"math/rand/v2"
	"slices"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// Move lets a range of identities back the wrong claims of a range of segments. All moves use the same claim for an
// epoch and a segment, so one claim can collect many backers.
type Move struct {
	// Time is in proving times after the first epoch's deadline.
	Time          float64 `json:"time"`
	EpochIndex    int     `json:"epochIndex"`
	FirstIdentity int     `json:"firstIdentity"`
	IdentityCount int     `json:"identityCount"`
	// The segments wrap around at the end of the epoch.
	FirstSegment int `json:"firstSegment"`
	SegmentCount int `json:"segmentCount"`
	// Stride shifts the segments of each further identity, so that the identities need different jobs.
	Stride int `json:"stride,omitzero"`
	// Convicts ends the move with the attackers' own proof against its first claim.
	Convicts bool `json:"convicts,omitzero"`
}

// Strategy is an attack on the provers' schedule.
type Strategy []Move

// CountIdentities returns the number of bonds that the strategy needs.
func (s Strategy) CountIdentities() (count int) {
	for _, move := range s {
		count = max(count, move.FirstIdentity+move.IdentityCount)
	}
	return count
}

// Mutate returns a copy in which one move is added, removed or changed.
func (s Strategy) Mutate(random *rand.Rand, epochCount, segmentCount int) Strategy {
	// The counts lie on both sides of the number of backers that a claim lists.
	identityCounts := []int{1, 1, 1, 2, 3, protocol.MaxListedBackers, protocol.MaxListedBackers + 1}
	segmentCounts := []int{1, 1, 1 + random.IntN(segmentCount), segmentCount}
	move := Move{
		Time: float64(random.IntN(60)-30) / 10, EpochIndex: random.IntN(epochCount),
		FirstIdentity: random.IntN(s.CountIdentities() + 1),
		IdentityCount: identityCounts[random.IntN(len(identityCounts))],
		FirstSegment:  random.IntN(segmentCount), SegmentCount: segmentCounts[random.IntN(len(segmentCounts))],
		Stride: random.IntN(2), Convicts: random.IntN(5) == 0,
	}
	// The identities of an earlier move make a prover withdraw or promote their jobs, and cost no further bond.
	if len(s) > 0 && random.IntN(2) == 0 {
		earlier := s[random.IntN(len(s))]
		move.FirstIdentity, move.IdentityCount = earlier.FirstIdentity, earlier.IdentityCount
	}
	mutated := slices.Clone(s)
	if len(s) == 0 || random.IntN(2) == 0 {
		return append(mutated, move)
	}
	index := random.IntN(len(s))
	switch kind := random.IntN(3); {
	case kind == 0 && len(s) > 1:
		return slices.Delete(mutated, index, index+1)
	case kind == 1:
		mutated[index] = move
	default:
		mutated[index].Time = move.Time
	}
	return mutated
}

// SignMove returns the submissions of a move against the epoch of s.
func (s *ReceiptSigner) SignMove(move Move, identities []*protocol.Signer) (submissions []*protocol.Submission) {
	var first *Attacker
	for _, identity := range identities[move.FirstIdentity:][:move.IdentityCount] {
		attacker := signSharedClaims(s.Domain, identity, s.Correct, move)
		move.FirstSegment += move.Stride
		for index := range attacker.Proposals {
			submissions = append(submissions, attacker.BuildSubmission(&attacker.Proposals[index]))
		}
		if first == nil {
			first = attacker
		}
	}
	if move.Convicts {
		submissions = append(submissions, s.SignFaultProof(first.Identity, &first.Proposals[0]))
	}
	return submissions
}

func signSharedClaims(domain *protocol.Domain, identity *protocol.Signer, correct *agent.Claim, move Move) *Attacker {
	attacker := &Attacker{Identity: identity, domain: domain}
	for offset := range move.SegmentCount {
		segment := (move.FirstSegment + offset) % domain.SegmentCount()
		// A proposal's roots depend on its index, so each is signed as a first one.
		single := &Attacker{Identity: identity, domain: domain}
		single.addProposal(Seed(correct.ID).Derive(segment), correct.Parent, correct.Checkpoints[:segment])
		attacker.Proposals = append(attacker.Proposals, single.Proposals...)
	}
	return attacker
}
