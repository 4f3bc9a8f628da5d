package tournament

import (
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

const (
	testFallbackMs = 1000
	testNoticeMs   = 100
)

func toAddresses(names ...string) []protocol.Address {
	addresses := make([]protocol.Address, len(names))
	for index, name := range names {
		addresses[index] = toAddress(name)
	}
	return addresses
}

// newVersion2Domain has 3 segments, the vanguards v1 and v2, and needs two of the governors g1, g2 and g3.
func newVersion2Domain(t testingT, changes ...func(*protocol.Genesis)) *protocol.Domain {
	genesis := newTestDomain(t, 3, 4).Genesis
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.FallbackWindowMs = testFallbackMs
	genesis.NoticePeriodMs = testNoticeMs
	genesis.Vanguards = toAddresses("v1", "v2")
	genesis.Governors = toAddresses("g1", "g2", "g3")
	genesis.GovernorThreshold = 2
	genesis.Bridges = toAddresses("bridge")
	genesis.Monitors = toAddresses("monitor")
	genesis.Guardians = toAddresses("guardian")
	for _, change := range changes {
		change(&genesis)
	}
	domain, err := protocol.NewDomain(genesis)
	require.NoError(t, err)
	return domain
}

// newVersion2Harness has 3 sealed epochs, and bonds for both vanguards, alice and the attackers.
func newVersion2Harness(t testingT, changes ...func(*protocol.Genesis)) *harness {
	h := newHarness(t, newVersion2Domain(t, changes...))
	h.sealAndBond(append([]string{"v1", "v2", "alice"}, attackerNames...)...)
	return h
}

// makeAction returns the next governance action, signed by g1 and g2.
func (b *builder) makeAction(m *Machine, action protocol.Governance) Command {
	action.Number = m.rules.GovernanceCount + 1
	command := b.makeCommand("courier", protocol.Submission{Governance: &action})
	command.Cosigners = toAddresses("g1", "g2")
	return command
}

func (h *harness) makeChange(edit func(*protocol.Parameters)) Command {
	parameters := h.rules.Parameters.Clone()
	edit(&parameters)
	return h.makeAction(h.Machine, protocol.Governance{Change: &parameters})
}

func (h *harness) makeRevocation(names ...string) Command {
	return h.makeAction(h.Machine, protocol.Governance{Revoke: &protocol.Revocation{Keys: toAddresses(names...)}})
}

// replaceStolenExecutor revokes the executor as compromised, and signs later receipts with its replacement.
func (h *harness) replaceStolenExecutor(vanguards ...string) {
	revocation := &protocol.Revocation{
		Keys:        toAddresses(h.executor),
		Compromised: true,
		Vanguards:   toAddresses(vanguards...),
	}
	h.executor = h.makeUniqueName()
	revocation.Executors = toAddresses(h.executor)
	h.requireAccepted(h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}))
}

// makeForgedValidityProof proves any claim, as the holder of an executor's key can.
func (b *builder) makeForgedValidityProof(c *testClaim) Command {
	receipts := makeReceipts(c, "attacker")
	for index := range receipts {
		receipts[index].PostRoot = toHash(c.roots[index+1])
	}
	return b.makeValidityProof(c, receipts)
}

func (b *builder) makeHonestValidityProof(c *testClaim) Command {
	return b.makeValidityProof(c, makeReceipts(c, "prover"))
}

func (b *builder) makeRelease(sender, withdrawal string, epoch protocol.Uint64, isImported bool) Command {
	b.nonce++
	return b.makeCommand(sender, protocol.Submission{Release: &protocol.Release{
		WithdrawalHash: toHash(withdrawal), Epoch: epoch, Target: toAddress("user"), Value: protocol.NewAmount(7),
		Imported: isImported, Nonce: b.nonce,
	}})
}

func (b *builder) makeControl(m *Machine, sender string, action protocol.BridgeAction, epoch protocol.Uint64) Command {
	control := &protocol.BridgeControl{Action: action, Version: m.bridge.Version, Epoch: epoch, Note: sender}
	return b.makeCommand(sender, protocol.Submission{BridgeControl: control})
}

func (b *builder) makeInternal(internal protocol.Internal) Command {
	return NewInternalCommand(b.domain, internal)
}

// requireResolutionAt checks that time alone resolves the claim at timeMs and no earlier, as the machine predicts.
func (h *harness) requireResolutionAt(timeMs uint64, c *testClaim) {
	h.t.Helper()
	require.EqualValues(h.t, timeMs-h.timeMs, *h.GetEpoch(c.epoch).TimeLeftMs)
	h.advanceTo(timeMs - 1)
	require.Equal(h.t, protocol.StatusPending, h.getStatus(c))
	deadlineMs, _ := h.NextDeadlineMs()
	require.Equal(h.t, timeMs, deadlineMs)
	h.advanceTo(timeMs)
	require.Equal(h.t, protocol.StatusResolved, h.getStatus(c))
}
