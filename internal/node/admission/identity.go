package admission

import (
	"time"

	"arbiter/internal/node/admission/cost"
	"arbiter/internal/platform/fairqueue"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// standingLifetime is how long a busy client keeps its class after a change of its account or of the parameters.
	standingLifetime = time.Second
	credentialCost   = cost.Signature + cost.StoreRead
	serverHelloBytes = 4 << 10
	// scarceHandshakeCost applies while memory is scarce, when most handshakes replace a connection just evicted.
	scarceHandshakeCost = 3 * cost.TLSHandshake
	// maxSourceHandshakes caps getSourceRankOffset, so that their own usage orders the identities of a flooded network.
	maxSourceHandshakes = 64
)

// cachedRules are the rules of one state generation.
type cachedRules struct {
	protocol.Rules
	generation uint64
}

// GetRules returns the rules in force, or the last known ones while the state is unreadable. The result is read-only.
// It accesses the store only after a change.
func (c *Controller) GetRules() *protocol.Rules {
	generation := c.replica.GetStateGeneration()
	summary, _ := c.replica.Watch()
	cached := c.rules.Load()
	if cached.generation == generation && cached.ConfigVersion == summary.ConfigVersion {
		return &cached.Rules
	}
	loaded := &cachedRules{generation: generation}
	err := c.replica.ViewMachine(func(machine *tournament.Machine) { loaded.Rules = machine.GetRules() })
	if err != nil {
		return &cached.Rules
	}
	c.rules.Store(loaded)
	return &loaded.Rules
}

// updateStanding reads the standing of an identity. The client keeps its old one while the state is unreadable.
func (c *Controller) updateStanding(identity *client) {
	_ = c.replica.ViewMachine(func(machine *tournament.Machine) {
		account := machine.GetAccount(*identity.address)
		parameters := machine.GetRules().Parameters
		identity.setStanding(standing{
			hasRole:      parameters.HasAddress(account.Address) && !account.Eliminated,
			isBonded:     account.Balance.Cmp(parameters.Bond) >= 0,
			hasProposal:  account.PendingProposals > 0 && !account.Eliminated,
			isEliminated: account.Eliminated,
		})
	})
}

// GetChallenge returns the random value that a client signs to authenticate this session.
func (s *Session) GetChallenge() protocol.Hash { return s.challenge }

// PresentCredential gives the session's handshake the class of the credential's signer. It returns once the credential
// has been verified or the session has closed. An invalid or repeated credential has no effect.
func (s *Session) PresentCredential(credential string) {
	// The caller's next step notices a closed session.
	_ = s.runAndWait(KindCredential, credentialCost, 0, func() { s.verifyCredential(credential) })
}

// ScheduleHandshake verifies the credential unless it is empty, and calls start when a TLS handshake may do its key
// exchange. start must not block. No goroutine waits meanwhile, because a flood keeps thousands of handshakes queued.
func (s *Session) ScheduleHandshake(credential string, start func()) {
	handshake := fairqueue.Job{Cost: cost.TLSHandshake, ByteCount: serverHelloBytes, Run: start}
	if s.controller.sessions.IsMemoryScarce() {
		handshake.Cost = scarceHandshakeCost
	}
	if credential == "" {
		s.addJob(KindTLSHandshake, handshake)
		return
	}
	s.addJob(KindCredential, fairqueue.Job{Cost: credentialCost, Run: func() {
		s.verifyCredential(credential)
		if s.selectClass(KindTLSHandshake).hasPriority() {
			handshake.RankOffset = s.getSourceRankOffset()
		}
		s.addJob(KindTLSHandshake, handshake)
	}})
}

// getSourceRankOffset counts the unfinished handshakes that presented a credential from the session's network. Unused
// identities all have the same usage, so only this ranks a flood of them behind an identity in another network.
func (s *Session) getSourceRankOffset() time.Duration {
	unfinishedCount := int(s.source.getUsage(KindCredential) / credentialCost)
	return cost.Multiply(min(unfinishedCount, maxSourceHandshakes), cost.TLSHandshake)
}

func (s *Session) verifyCredential(credential string) {
	controller := s.controller
	address, err := protocol.RecoverCredentialSigner(credential, controller.domain.GenesisHash, time.Now())
	if err != nil {
		return
	}
	key := newUsedCredential(address, credential)
	if controller.usedCredentials.hasCredential(key) {
		return
	}
	if s.bindIdentity(address, false) && s.selectClass(KindSetup).hasPriority() {
		controller.usedCredentials.addCredential(key)
	}
}

// FinishHandshake reports that the client has used the result of its credential's check and its TLS handshake, which
// therefore no longer count against its later connections.
func (s *Session) FinishHandshake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, backlog := range s.backlogs {
		backlog.MarkFinished()
	}
}

// StartAuthentication returns the kind of the job that may call Authenticate. Only a connection's first attempt is
// KindCredential, so that the rate of new connections bounds the work in that queue.
func (s *Session) StartAuthentication() Kind {
	if s.hasStartedAuthentication.Swap(true) {
		return KindLookup
	}
	return KindCredential
}

// Authenticate binds the session to an identity, once. It must be called from a job.
func (s *Session) Authenticate(address protocol.Address, signature protocol.Signature) error {
	signer, err := signature.RecoverSigner(s.controller.domain.HashChallenge(address, s.challenge))
	if err != nil || signer != address {
		s.RecordJunk()
		return protocol.Errorf(protocol.ReasonUnauthorized,
			"signature is not by %s over this connection's challenge", address)
	}
	if !s.bindIdentity(address, true) {
		s.RecordJunk()
		return protocol.Errorf(protocol.ReasonUnauthorized, "this connection is already authenticated")
	}
	s.FinishHandshake()
	return nil
}

// bindIdentity returns false if the session is closed or already authenticated.
func (s *Session) bindIdentity(address protocol.Address, isAuthenticated bool) bool {
	clients := s.controller.clients
	identity := clients.acquireClient(address)
	s.controller.updateStanding(identity)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed() || s.IsAuthenticated() {
		clients.releaseClient(identity)
		return false
	}
	clients.releaseClient(s.handshakeClient.Swap(identity))
	if isAuthenticated {
		s.client.Store(identity)
		s.ordinal.Store(identity.sessionCount.Add(1))
	}
	return true
}

// IsAuthenticated reports whether Authenticate has succeeded.
func (s *Session) IsAuthenticated() bool { return s.client.Load().address != nil }

// HasPriority reports whether the client has a role or a bond, or has delivered a proof.
func (s *Session) HasPriority() bool { return s.selectClass(KindStatus).hasPriority() }

// refreshStanding schedules an update of an outdated standing.
func (s *Session) refreshStanding() {
	identity := s.client.Load()
	if identity.address != nil && identity.claimStandingCheck() {
		s.Schedule(KindLookup, cost.Request, func() { s.controller.updateStanding(identity) })
	}
}
