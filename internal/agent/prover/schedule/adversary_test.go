package schedule_test

import (
	"slices"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/tournament/tournamenttest"
	"arbiter/protocol"
)

// wrongClaim is a claim whose first wrong checkpoint is at segment.
type wrongClaim struct {
	epoch, segment int
	id, parent     protocol.Hash
	checkpoints    []protocol.Hash
}

func (s *simulation) addAttacker() protocol.Address {
	s.attackers = append(s.attackers, s.BondIdentity())
	return s.attackers[len(s.attackers)-1]
}

func (s *simulation) proposeWrongChild(attacker protocol.Address, parent protocol.Hash, epoch, segment int) wrongClaim {
	s.wrongClaimCount++
	checkpoints := slices.Clone(s.chain.Claims[epoch-1].Checkpoints)
	for index := segment; index < len(checkpoints); index++ {
		checkpoints[index] = tournamenttest.MakeHash(epoch, index, s.wrongClaimCount)
	}
	s.Propose(attacker, parent, checkpoints)
	return wrongClaim{epoch, segment, protocol.ComputeClaimID(parent, checkpoints), parent, checkpoints}
}

// proposeWrongClaim adds a wrong sibling of an epoch's correct claim.
func (s *simulation) proposeWrongClaim(attacker protocol.Address, epoch, segment int) wrongClaim {
	return s.proposeWrongChild(attacker, s.chain.Claims[epoch-1].Parent, epoch, segment)
}

// convictOwnClaim eliminates a claim's backers with the attackers' own receipt.
func (s *simulation) convictOwnClaim(claim wrongClaim) {
	receipt := s.computeReceipt(claim.epoch, claim.segment, protocol.Address{})
	proof := &protocol.ProveFault{Receipt: receipt, Targets: []protocol.Hash{claim.id}}
	s.Submit(protocol.Submission{ProveFault: proof})
}

// postFlood adds wrong claims at random segments of epoch 1.
func (s *simulation) postFlood(identityCount, rootsPerIdentity int) {
	for range identityCount {
		attacker := s.addAttacker()
		for range rootsPerIdentity {
			s.proposeWrongClaim(attacker, 1, s.random.IntN(s.segmentCount))
		}
	}
}

// postSpreadFaults adds one wrong claim per identity, spread evenly over the segments.
func (s *simulation) postSpreadFaults(identityCount, epoch int) {
	for index := range identityCount {
		s.proposeWrongClaim(s.addAttacker(), epoch, index%s.segmentCount)
	}
}

// extendBranch adds descendants of a wrong claim up to the last sealed epoch.
func (s *simulation) extendBranch(attacker protocol.Address, claim wrongClaim) {
	for claim.epoch < len(s.chain.Claims) {
		claim = s.proposeWrongChild(attacker, claim.id, claim.epoch+1, s.random.IntN(s.segmentCount))
	}
}

// serialAttack holds epoch 1 with identities that enter one after another, each at a segment without a job.
type serialAttack struct {
	identityCount int
	// entryDelayMs is the time from the start of the job against one identity to the entry of the next.
	entryDelayMs uint64
	// eliminatesItself convicts the previous identity when the next one enters.
	eliminatesItself bool
	// decoyRounds is the number of entries before which new identities fill every slot with a job in a later epoch.
	decoyRounds int
}

// decoyLeadMs is long enough for the prover to start jobs against decoys before it sees the next entry.
const decoyLeadMs = 8 * maxLatencyMs

// startSerialAttack lets the first identity enter just before the deadline of epoch 1, which was sealed at time 0.
func (s *simulation) startSerialAttack(attack serialAttack) {
	var current wrongClaim
	entryCount, hasJob := 0, make([]bool, s.segmentCount)
	scheduleEntry := func(delayMs uint64) {
		entryCount++
		if entryCount <= attack.decoyRounds {
			s.runAfter(delayMs-decoyLeadMs, func() { s.postSpreadFaults(s.slotCount, 1+entryCount) })
		}
		s.runAfter(delayMs, func() {
			previous := current
			segment := s.segmentCount - 1
			for segment > 0 && hasJob[segment] {
				segment--
			}
			current = s.proposeWrongClaim(s.addAttacker(), 1, segment)
			if attack.eliminatesItself && previous.epoch != 0 {
				s.convictOwnClaim(previous)
			}
		})
	}
	scheduleEntry(s.windowMs - s.NowMs)
	s.onJobStart = func(job *schedule.Job) {
		if job.Epoch == 1 {
			hasJob[job.Segment] = true
			if int(job.Segment) == current.segment && entryCount < attack.identityCount {
				scheduleEntry(attack.entryDelayMs)
			}
		}
	}
}

// runRandomAttack makes moveCount random moves with at most identityCount identities while it seals epochs.
func (s *simulation) runRandomAttack(identityCount, moveCount int) {
	for range identityCount {
		s.addAttacker()
	}
	claims := []wrongClaim{s.proposeWrongClaim(s.attackers[0], 1, 0)}
	for range moveCount {
		attacker, claim := s.attackers[s.random.IntN(identityCount)], claims[s.random.IntN(len(claims))]
		epoch := min(len(s.chain.Claims), s.getResolvedEpoch()+1+s.random.IntN(3))
		switch s.random.IntN(10) {
		case 0:
			s.sealEpochs(1)
		case 1:
			s.convictOwnClaim(claim)
		case 2:
			s.Propose(attacker, claim.parent, claim.checkpoints)
		case 3:
			s.Propose(attacker, s.chain.Claims[epoch-1].Parent, s.chain.Claims[epoch-1].Checkpoints)
		case 4:
			s.extendBranch(attacker, claim)
		case 5:
			for _, backer := range s.attackers[s.random.IntN(identityCount):] {
				s.Propose(backer, claim.parent, claim.checkpoints)
			}
		default:
			claims = append(claims, s.proposeWrongClaim(attacker, epoch, s.random.IntN(s.segmentCount)))
		}
		s.advanceTime(s.random.Uint64N(2) * s.random.Uint64N(jobMs))
	}
}
