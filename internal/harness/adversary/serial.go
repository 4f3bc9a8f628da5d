package adversary

import (
	"context"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// SerialAttack keeps a tournament open with one identity at a time.
type SerialAttack struct {
	// Attackers are bonded. Attacker i uses Connections[i % len(Connections)].
	Attackers   []*Attacker
	Connections []Arbiter
	// Interval is the time between two entries: slightly less than the prover needs for one proof.
	Interval time.Duration
	// SelfElimination, if set, makes each attacker prove its own fault once the next one has entered,
	// which is just before the prover's proof against it ends.
	SelfElimination *ReceiptSigner
	// Admitted, if set, is the result of SignAllClaims. It is sent AdmissionDelay after the first attacker has entered,
	// by when the prover has started that attacker's job. The others then only back claims, which no cutoff refuses.
	Admitted       *Attacker
	AdmissionDelay time.Duration
}

// SignAllClaims returns the first attacker's own proposals for the claims of all the others.
func SignAllClaims(attackers []*Attacker) *Attacker {
	creator := &Attacker{Identity: attackers[0].Identity, domain: attackers[0].domain}
	for _, attacker := range attackers[1:] {
		for _, proposal := range attacker.Proposals {
			signed := MustSign(creator.domain, creator.Identity, *creator.BuildSubmission(&proposal))
			proposal.signature = signed.Signature
			creator.Proposals = append(creator.Proposals, proposal)
		}
	}
	return creator
}

// Run returns once all attackers have entered, the epoch has resolved or ctx has ended.
func (a SerialAttack) Run(ctx context.Context) {
	scheduling, stopScheduling := context.WithCancel(ctx)
	defer stopScheduling()
	var entries sync.WaitGroup
	defer entries.Wait()
	for index := range a.Attackers {
		if index > 0 && !service.Sleep(scheduling, a.Interval) {
			return
		}
		entries.Go(func() {
			if a.enterTournament(ctx, index) == protocol.ReasonEpochResolved {
				stopScheduling()
			}
		})
	}
}

func (a SerialAttack) enterTournament(ctx context.Context, index int) protocol.Reason {
	reason := sendProposals(ctx, a.Connections[index%len(a.Connections)], a.Attackers[index])
	if a.Admitted != nil && index == 0 && service.Sleep(ctx, a.AdmissionDelay) {
		sendProposals(ctx, a.Connections[0], a.Admitted)
	}
	if a.SelfElimination != nil && index > 0 && reason == "" {
		previous := a.Attackers[index-1]
		proof := a.SelfElimination.SignFaultProof(previous.Identity, &previous.Proposals[0])
		a.Connections[(index-1)%len(a.Connections)].SubmitAll(ctx, []*protocol.Submission{proof})
	}
	return reason
}
