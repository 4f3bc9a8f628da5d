package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func (b *builder) makeFirstGovernors(governors ...protocol.Address) Command {
	first := &protocol.FirstGovernors{Governors: governors, Threshold: protocol.Uint64(min(2, len(governors)))}
	return b.makeInternal(protocol.Internal{FirstGovernors: first})
}

func (b *builder) makeVaultDeposit(number protocol.Uint64, account string) Command {
	deposit := &protocol.VaultDeposit{Number: number, Account: toAddress(account), Amount: protocol.NewAmount(testBond)}
	return b.makeInternal(protocol.Internal{VaultDeposit: deposit})
}

func withVault(genesis *protocol.Genesis) {
	genesis.Custodian = protocol.Address{}
	genesis.Vault = &protocol.Vault{L1ChainID: 1, Address: toAddress("vault")}
}

func TestVersion1StateUpgradesInPlace(t *testing.T) {
	h := newBondedHarness(t, "alice", "a0")
	first, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	governors := h.makeFirstGovernors(toAddresses("g1", "g2")...)
	upgrade := h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion2})
	h.requireRejected(protocol.ReasonRuleVersion, governors)
	h.requireRejected(protocol.ReasonRuleVersion, h.makeRevocation("executor"))
	h.requireRejected(protocol.ReasonRuleVersion, h.makeRelease("bridge", "w", 0, true))

	h.requireAccepted(h.makeProposal("alice", first), h.makeProposal("a0", wrong), h.makeConviction(0, wrong), upgrade)
	require.True(t, h.submitCommand(upgrade).IsRetry)
	require.True(t, h.submitCommand(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion1})).IsRetry)
	require.False(t, h.Summary().Bridge.Open)
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRevocation("executor"))

	h.requireAccepted(governors)
	require.True(t, h.submitCommand(h.makeFirstGovernors(toAddress("usurper"))).IsRetry)
	h.requireAccepted(h.makeChange(func(p *protocol.Parameters) { p.Vanguards = toAddresses("v1") }))
	h.advanceTo(testWindowMs - 1)
	second := h.makeCorrect(first)
	h.requireAccepted(h.makeProposal("alice", second))
	h.requireResolutionAt(2*testWindowMs-1, second)
	h.requireAccepted(h.makeProposal("alice", h.makeCorrect(second)))
	require.True(t, h.GetEpoch(3).AwaitsEndorsement)
}

func TestFutureRuleVersionIsUnsupported(t *testing.T) {
	h := newVersion2Harness(t)
	future := h.makeInternal(protocol.Internal{RuleVersion: protocol.LatestRuleVersion + 1})
	require.ErrorContains(t, future.CheckSupported(), "upgrade")
	h.requireRejected(protocol.ReasonRuleVersion, future)
}

func TestVaultDepositsAreCreditedOnceAndInOrder(t *testing.T) {
	h := newHarness(t, newVersion2Domain(t, withVault))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeDeposit("alice", 1))
	h.requireRejected(protocol.ReasonOutOfOrder, h.makeVaultDeposit(2, "bob"))
	h.requireAccepted(h.makeVaultDeposit(1, "alice"))
	firstHash := h.Summary().DepositHash
	h.requireAccepted(h.makeVaultDeposit(2, "bob"), h.makeWithdrawal("bob", 1))
	require.True(t, h.submitCommand(h.makeVaultDeposit(1, "mallory")).IsRetry)

	require.Equal(t, &protocol.Hash{}, h.GetDepositHash(0))
	require.Equal(t, &firstHash, h.GetDepositHash(1))
	require.Equal(t, h.Summary().PayoutHash, *h.GetPayoutHash(1))
	require.Nil(t, h.GetPayoutHash(2))

	custodial := newVersion2Harness(t)
	custodial.requireRejected(protocol.ReasonUnauthorized, custodial.makeVaultDeposit(1, "alice"))
}

func TestCertificateIsRevokedOnce(t *testing.T) {
	h := newVersion2Harness(t)
	revocation := h.makeInternal(protocol.Internal{RevokeCertificate: toHash("serial")})
	h.requireAccepted(revocation)
	require.True(t, h.submitCommand(revocation).IsRetry)
	require.Equal(t, []protocol.Hash{toHash("serial")}, h.GetRules().RevokedCertificates)
	h.requireRejected(protocol.ReasonMalformed, h.makeInternal(protocol.Internal{}))
}
