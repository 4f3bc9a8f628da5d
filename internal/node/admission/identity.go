package admission

import (
	"crypto/rand"
	"time"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// bondCheckInterval is how long a busy session keeps its class after a deposit, a withdrawal or an elimination.
const bondCheckInterval = 250 * time.Millisecond

func generateChallenge() (challenge protocol.Hash) {
	_, _ = rand.Read(challenge[:]) // It never fails.
	return challenge
}

// Challenge returns the random value that a client signs to authenticate this session.
func (s *Session) Challenge() protocol.Hash { return s.challenge }

// Authenticate binds the session to an identity, once. It must be called from a job.
func (s *Session) Authenticate(identity protocol.Address, signature protocol.Signature) error {
	domain, scheduler := s.controller.domain, s.controller.scheduler
	s.Charge(CostSignature)
	if signer, err := signature.RecoverSigner(domain.HashChallenge(identity, s.challenge)); err != nil || signer != identity {
		s.RecordJunk()
		return protocol.Errorf(protocol.ReasonUnauthorized, "signature is not by %s over this connection's challenge", identity)
	}
	if !scheduler.joinIdentity(s, identity) {
		s.RecordJunk()
		return protocol.Errorf(protocol.ReasonUnauthorized, "this connection is already authenticated")
	}
	scheduler.updateClient(s, func(sender *client) { sender.isReserved = identity == domain.Sequencer || identity == domain.Custodian })
	s.refreshBond()
	return nil
}

func (s *Session) refreshBond() {
	identity := s.identity.Load()
	if identity == nil {
		return
	}
	nowNs, checkedAtNs := time.Now().UnixNano(), s.bondCheckedAtNs.Load()
	if time.Duration(nowNs-checkedAtNs).Abs() < bondCheckInterval || !s.bondCheckedAtNs.CompareAndSwap(checkedAtNs, nowNs) {
		return
	}
	var account protocol.Account
	if s.controller.replica.ViewMachine(func(machine *tournament.Machine) { account = machine.GetAccount(*identity) }) == nil {
		s.controller.scheduler.updateClient(s, func(sender *client) {
			sender.isBonded = account.Balance.Cmp(s.controller.domain.Bond) >= 0
			sender.hasProved = sender.hasProved && !account.Eliminated
		})
	}
}
