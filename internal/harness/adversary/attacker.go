package adversary

import (
	"arbiter/internal/agent"
	"arbiter/protocol"
)

// Proposal is a signed wrong proposal. It holds a seed instead of its checkpoints, so its size does not depend on S.
type Proposal struct {
	ClaimID protocol.Hash

	parent protocol.Hash
	// correctPrefix holds the checkpoints before the fault. It shares memory with the correct claim.
	correctPrefix []protocol.Hash
	seed          Seed
	signature     protocol.Signature
}

// GetFaultSegment returns the index of the first wrong checkpoint.
func (p *Proposal) GetFaultSegment() int { return len(p.correctPrefix) }

// Attacker is one identity and the proposals that it sends, parents first.
type Attacker struct {
	Identity  *protocol.Signer
	Proposals []Proposal

	domain *protocol.Domain
}

// BuildSubmission returns the complete submission of one of the attacker's proposals.
func (a *Attacker) BuildSubmission(proposal *Proposal) *protocol.Submission {
	checkpoints := make([]protocol.Hash, a.domain.SegmentCount())
	proposal.seed.fillHashes(checkpoints[copy(checkpoints, proposal.correctPrefix):])
	return &protocol.Submission{
		Sender: a.Identity.Address(), Signature: proposal.signature,
		Propose: &protocol.Propose{Parent: proposal.parent, Checkpoints: checkpoints},
	}
}

func (a *Attacker) addProposal(seed Seed, parent protocol.Hash, correctPrefix []protocol.Hash) protocol.Hash {
	proposal := Proposal{parent: parent, correctPrefix: correctPrefix, seed: seed.Derive(len(a.Proposals))}
	signed := MustSign(a.domain, a.Identity, *a.BuildSubmission(&proposal))
	proposal.ClaimID = signed.ClaimID
	proposal.signature = signed.Signature
	a.Proposals = append(a.Proposals, proposal)
	return proposal.ClaimID
}

// Plan describes the wrong siblings of one correct claim.
type Plan struct {
	Seed    Seed
	Correct *agent.Claim
	// RootCounts holds the number of wrong roots of each identity, at least 1.
	RootCounts []int
	// BranchLength is the number of later epochs through which each identity extends one of its wrong roots.
	BranchLength int
	// ChooseSegment returns the first wrong segment of an identity's roots. If it is nil, each fault is random.
	ChooseSegment func(identityIndex int) int
}

// SignAttackers generates the identities and signs all their proposals, on all cores.
func (p Plan) SignAttackers(domain *protocol.Domain) []*Attacker {
	return GenerateInParallel(len(p.RootCounts), func(index int) *Attacker {
		seed := p.Seed.deriveAttacker(p.Correct.Epoch, index)
		attacker := &Attacker{Identity: seed.NewIdentity(), domain: domain}
		random := seed.NewRandom()
		var tip protocol.Hash
		for range p.RootCounts[index] {
			segment := random.IntN(domain.SegmentCount())
			if p.ChooseSegment != nil {
				segment = p.ChooseSegment(index)
			}
			tip = attacker.addProposal(seed, p.Correct.Parent, p.Correct.Checkpoints[:segment])
		}
		for range p.BranchLength {
			tip = attacker.addProposal(seed, tip, nil)
		}
		return attacker
	})
}

// SignDescendants returns identities that together back count children of a wrong claim. When that claim is convicted,
// its children are orphaned, so these identities forfeit nothing.
func SignDescendants(domain *protocol.Domain, seed Seed, parent protocol.Hash, count int) []*Attacker {
	countPerIdentity := int(domain.MaxExtraProposals) + 1
	return GenerateInParallel((count+countPerIdentity-1)/countPerIdentity, func(index int) *Attacker {
		identitySeed := seed.Derive("descendants", parent, index)
		attacker := &Attacker{Identity: identitySeed.NewIdentity(), domain: domain}
		for range min(countPerIdentity, count-index*countPerIdentity) {
			attacker.addProposal(identitySeed, parent, nil)
		}
		return attacker
	})
}

// ListIdentities returns the identity of each attacker.
func ListIdentities(attackers []*Attacker) []*protocol.Signer {
	identities := make([]*protocol.Signer, len(attackers))
	for index, attacker := range attackers {
		identities[index] = attacker.Identity
	}
	return identities
}
