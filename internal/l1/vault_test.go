package l1_test

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

// vaultFixture keeps the ledger that an arbiter would keep for the vault.
type vaultFixture struct {
	*l1test.Deployment
	chain   *l1test.Chain
	summary protocol.Summary
	payouts []protocol.Payout
}

func startVault(t *testing.T) *vaultFixture {
	chain, d := startDeployment(t)
	return &vaultFixture{Deployment: d, chain: chain}
}

func (f *vaultFixture) GetSummary(context.Context) (protocol.Summary, error) { return f.summary, nil }

func (f *vaultFixture) GetPayouts(context.Context, protocol.Uint64, int) (protocol.Page[protocol.Payout], error) {
	return protocol.Page[protocol.Payout]{Items: f.payouts}, nil
}

func (f *vaultFixture) recordDeposit(wei uint64) l1.Call {
	account := protocol.GenerateSigner().Address()
	amount := protocol.NewAmount(wei)
	f.summary.DepositCount++
	f.summary.DepositHash = protocol.ChainDeposit(f.summary.DepositHash, account, amount)
	f.summary.Ledger.Held, _ = f.summary.Ledger.Held.Add(amount)
	return f.NewDepositCall(account, amount)
}

func (f *vaultFixture) recordPayout(recipient protocol.Address, wei uint64) {
	f.payouts = append(f.payouts, protocol.Payout{
		Number: protocol.Uint64(len(f.payouts) + 1), Kind: protocol.PayoutTreasury,
		Source: protocol.GenerateSigner().Address(), Recipient: recipient, Amount: protocol.NewAmount(wei),
	})
}

// certifyPayouts signs all recorded payouts with a majority, after applying edits.
func (f *vaultFixture) certifyPayouts(edits ...func(*protocol.PayoutCertificate)) protocol.PayoutCertificate {
	certificate := protocol.PayoutCertificate{
		L1ChainID: geth.ChainID, Vault: f.Vault.Address, PayoutCount: protocol.Uint64(len(f.payouts)),
		DepositCount: f.summary.DepositCount, DepositHash: f.summary.DepositHash,
	}
	for _, payout := range f.payouts {
		certificate.PayoutHash = protocol.ChainPayout(certificate.PayoutHash, payout)
	}
	for _, edit := range edits {
		edit(&certificate)
	}
	certificate.Signatures = l1test.SignDigest(f.Domain.HashPayouts(certificate), f.Replicas[1:]...)
	return certificate
}

func TestVaultPaysEachCertifiedPayoutOnce(t *testing.T) {
	f := startVault(t)
	recipient := protocol.Address{0xaa}
	f.chain.RequireRevert(f.NewDepositCall(protocol.Address{}, l1test.Ether), "ZeroAddress")
	f.chain.RequireRevert(f.NewDepositCall(recipient, protocol.Amount{}), "ZeroAmount")
	f.chain.RequireRevert(l1.Call{To: f.Vault.Address, Value: l1test.Ether}, "")
	f.chain.SendCall(f.recordDeposit(60))
	f.chain.SendCall(f.recordDeposit(40))
	f.recordPayout(recipient, 10)
	f.recordPayout(recipient, 20)
	certificate := f.certifyPayouts()

	redirected := []protocol.Payout{f.payouts[0], f.payouts[1]}
	redirected[1].Recipient[0]++
	minority := certificate
	minority.Signatures = certificate.Signatures[:1]
	otherDeployment := certificate
	otherDomain := f.chain.NewDeployment().Options.Domain
	otherDeployment.Signatures = l1test.SignDigest(otherDomain.HashPayouts(certificate), f.Replicas...)
	renumbered := certificate
	renumbered.PayoutCount = 1
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts[1:], certificate), "UnexpectedPayout[2 1]")
	for _, call := range []l1.Call{
		f.NewPayoutsCall(f.payouts[1:], renumbered),
		f.NewPayoutsCall([]protocol.Payout{f.payouts[1], f.payouts[0]}, certificate),
		f.NewPayoutsCall(redirected, certificate),
		f.NewPayoutsCall(f.payouts, minority),
		f.NewPayoutsCall(f.payouts, otherDeployment),
		f.NewPayoutsCall(f.payouts, f.certifyPayouts(func(c *protocol.PayoutCertificate) { c.Vault[0]++ })),
		f.NewPayoutsCall(f.payouts, f.certifyPayouts(func(c *protocol.PayoutCertificate) { c.L1ChainID++ })),
		f.NewPayoutsCall(f.payouts, f.certifyPayouts(func(c *protocol.PayoutCertificate) { c.DepositHash[0]++ })),
	} {
		f.chain.RequireRevert(call, "InvalidCertificate")
	}
	fabricated := f.certifyPayouts(func(c *protocol.PayoutCertificate) { c.DepositCount++ })
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts, fabricated), "UnknownDeposit[3 2]")
	f.chain.RequireRevert(f.NewClaimCall(recipient), "NoCredit")

	f.chain.SendCall(f.recordDeposit(1)) // A later deposit does not invalidate a certificate.
	f.chain.SendCall(f.NewPayoutsCall(f.payouts, certificate))
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts, certificate), "UnexpectedPayout[1 3]")
	renumbered.PayoutCount = 4
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts, renumbered), "InvalidCertificate")
	f.chain.RequireRevert(f.NewPayoutsCall(nil, certificate), "NoPayouts")
	f.chain.SendCall(f.NewClaimCall(recipient))
	f.chain.RequireRevert(f.NewClaimCall(recipient), "NoCredit")
	require.Equal(t, protocol.NewAmount(30), f.chain.GetBalance(recipient))
	require.Equal(t, protocol.NewAmount(71), f.chain.GetBalance(f.Vault.Address))

	f.recordPayout(recipient, 72)
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts[2:], f.certifyPayouts()), "PayoutsExceedDeposits")

	f.payouts[2].Amount = protocol.NewAmount(71)
	incoming := l1test.NewSigners(3)
	f.chain.SendCall(f.NewSignersCall(f.NewSignerChange(1, l1test.ListAddresses(incoming...), f.Replicas...)))
	f.chain.RequireRevert(f.NewPayoutsCall(f.payouts[2:], f.certifyPayouts()), "InvalidCertificate")
	f.Replicas = incoming
	f.chain.SendCall(f.NewPayoutsCall(f.payouts[2:], f.certifyPayouts()))
}

func TestHostilePayeesHarmNobody(t *testing.T) {
	f := startVault(t)
	artifact := l1test.LoadArtifact(t, "HostilePayee")
	createPayee := func(isReentrant bool) l1.Contract {
		call, address := l1.NewCreationCall(protocol.Hash{}, artifact,
			artifact.PackNamed("", f.Vault.Address, isReentrant))
		f.chain.SendCall(call)
		return f.Client.BindContract(artifact, address)
	}
	reverting := createPayee(false)
	reentrant := createPayee(true)
	honest := protocol.Address{0xaa}
	f.chain.SendCall(f.recordDeposit(100))
	f.recordPayout(reverting.Address, 10)
	f.recordPayout(reentrant.Address, 20)
	f.recordPayout(honest, 30)
	f.chain.SendCall(f.NewPayoutsCall(f.payouts, f.certifyPayouts()))

	f.chain.RequireRevert(f.NewClaimCall(reverting.Address), "")
	f.chain.SendCall(f.NewClaimCall(reentrant.Address))
	require.EqualValues(t, 1, readValue[*big.Int](t, reentrant, "refusedReentryCount").Int64())
	f.chain.SendCall(f.NewClaimCall(honest))
	destination := protocol.Address{0xbb}
	f.chain.RequireRevert(f.Vault.NewNamedCall("claimTo", destination), "NoCredit")
	f.chain.SendCall(reverting.NewNamedCall("claimTo", destination))

	for address, expected := range map[protocol.Address]uint64{
		destination: 10, reentrant.Address: 20, honest: 30, f.Vault.Address: 40,
	} {
		require.Equal(t, protocol.NewAmount(expected), f.chain.GetBalance(address))
	}
}

func TestOnlyTheInitializerBindsTheVaultOnce(t *testing.T) {
	f := startVault(t)
	f.chain.RequireRevert(f.Vault.NewNamedCall("initialize", protocol.Address{1}), "AlreadyInitialized")

	call, address := l1.NewCreationCall(protocol.Hash{}, l1.VaultArtifact,
		l1.VaultArtifact.PackNamed("", protocol.Address{1}))
	f.chain.SendCall(call)
	f.Vault = f.Client.BindContract(l1.VaultArtifact, address)
	f.chain.RequireRevert(f.Vault.NewNamedCall("initialize", f.Relay.Address), "NotInitializer")
	f.chain.RequireRevert(f.recordDeposit(1), "NotInitialized")
}

func TestAuditComparesTheVaultWithTheLedger(t *testing.T) {
	f := startVault(t)
	audit := func() []string {
		violations, err := f.AuditVault(f.chain.Context, f)
		require.NoError(t, err)
		return violations
	}
	f.chain.SendCall(f.recordDeposit(100))
	f.recordPayout(protocol.Address{0xaa}, 10)
	f.chain.SendCall(f.NewPayoutsCall(f.payouts, f.certifyPayouts()))
	f.chain.SendCall(f.NewClaimCall(protocol.Address{0xaa}))
	f.recordPayout(protocol.Address{0xaa}, 10)
	require.Empty(t, audit())

	f.recordDeposit(5)
	require.Equal(t, []string{
		"the arbiter has credited 2 deposits, but the L1 node knows 1",
		"the vault holds 90 wei and has sent 10 wei, less than 105 wei held and 0 ETH paid",
	}, audit())

	f.chain.SendCall(f.NewDepositCall(protocol.Address{0xbb}, protocol.NewAmount(5)))
	f.payouts[0].Recipient[0]++
	require.Equal(t, []string{
		"the arbiter's 2 deposits differ from the vault's",
		"the vault's 1 credited payouts differ from the arbiter's",
	}, audit())
}

func TestPayoutsAreListedDespiteALimitOnLogRanges(t *testing.T) {
	f := startVault(t)
	f.chain.SendCall(f.recordDeposit(100))
	for index := range 4 {
		f.recordPayout(protocol.Address{0xaa}, 1)
		f.recordPayout(protocol.Address{0xbb}, 2)
		f.chain.SendCall(f.NewPayoutsCall(f.payouts[2*index:], f.certifyPayouts()))
	}
	client, err := l1.NewClient(l1test.StartProxy(t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		getBlock := func(name string) uint64 {
			number, _ := hexutil.DecodeUint64(gjson.GetBytes(request, "params.0."+name).String())
			return number
		}
		if getBlock("toBlock")-getBlock("fromBlock") >= 3 {
			return []byte(`{"jsonrpc": "2.0", "id": 1, "error": {"code": -32005, "message": "range too large"}}`)
		}
		return forward(request)
	}))
	require.NoError(t, err)
	contracts, err := client.FindContracts(f.chain.Context, f.Domain, f.Portal.Address)
	require.NoError(t, err)
	payouts, err := contracts.ListCreditedPayouts(f.chain.Context, 2, 7)
	require.NoError(t, err)
	require.Equal(t, f.payouts[1:7], payouts)
	_, err = contracts.ListCreditedPayouts(f.chain.Context, 8, 9)
	require.ErrorContains(t, err, "no log of payout 9")
}

func TestVaultGas(t *testing.T) {
	f := startVault(t)
	requireGas := func(name string, call l1.Call, limit uint64) {
		gas := f.chain.SendCall(call).GasUsed
		t.Logf("%s: %d", name, gas)
		require.LessOrEqual(t, gas, limit, name)
	}
	creditPayouts := func(count int) l1.Call {
		for range count {
			f.recordPayout(protocol.GenerateSigner().Address(), 1e15)
		}
		return f.NewPayoutsCall(f.payouts[len(f.payouts)-count:], f.certifyPayouts())
	}
	requireGas("first deposit", f.recordDeposit(1e18), 500_000)
	requireGas("deposit", f.recordDeposit(1e18), 300_000)
	requireGas("first payout", creditPayouts(1), 430_000)
	requireGas("payout", creditPayouts(1), 220_000)
	requireGas("100 payouts", creditPayouts(100), 12_000_000)
	requireGas("first claim", f.NewClaimCall(f.payouts[0].Recipient), 350_000)
	requireGas("claim to a new account", f.NewClaimCall(f.payouts[1].Recipient), 250_000)
	incoming := l1test.ListAddresses(append(l1test.NewSigners(1), f.Replicas...)...)
	requireGas("signer change", f.NewSignersCall(f.NewSignerChange(1, incoming, f.Replicas[1:]...)), 390_000)
}

func TestDepositIsKnownToBeLostOnceATransferWithItsNonceIsFinalized(t *testing.T) {
	chain, d := startDeployment(t)
	owner := chain.Owner.Address()
	chain.SendCall(l1.Call{To: owner})
	call := d.NewIdentifiedDepositCall(owner, l1test.Ether, nil)
	require.Eventually(t, func() bool {
		_, err := d.FindDeposit(chain.Context, call, owner, owner, chain.Owner.LastNonce)
		return errors.Is(err, l1.ErrNonceTaken)
	}, time.Minute, l1test.QuickBlocks.Interval)
}

func TestDepositIsKnownToBeLostLongAfterATransferWithItsNonce(t *testing.T) {
	chain, d := startDeployment(t)
	owner := chain.Owner.Address()
	call := d.NewIdentifiedDepositCall(owner, l1test.Ether, nil)
	chain.SendCall(call)
	transferBlock := chain.SendCall(l1.Call{To: owner}).BlockNumber.Uint64()
	require.Eventually(t, func() bool {
		head, err := d.Client.BlockNumber(chain.Context)
		return err == nil && head > transferBlock+130
	}, 3*time.Minute, l1test.QuickBlocks.Interval)
	_, err := d.FindDeposit(chain.Context, call, owner, owner, chain.Owner.LastNonce)
	require.ErrorIs(t, err, l1.ErrNonceTaken)
}

func TestDepositHasNoNumberUntilItIsFinalized(t *testing.T) {
	f := startVault(t)
	f.chain.SetSchedule(geth.Schedule{Interval: l1test.QuickBlocks.Interval, FinalityDepth: 1 << 30})
	receipt := f.chain.SendCall(f.recordDeposit(1))
	_, err := f.Client.GetDepositNumber(f.chain.Context, receipt.TxHash)
	require.ErrorContains(t, err, "has not finalized")
	require.NoError(t, f.chain.FinalizeBlock(f.chain.Context, receipt.BlockNumber.Uint64()))
	number, err := f.Client.GetDepositNumber(f.chain.Context, receipt.TxHash)
	require.NoError(t, err)
	require.EqualValues(t, 1, number)
}
