package relayer_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

// fixture is a real geth whose blocks the test builds, and the arbiter as a relayer sees it.
type fixture struct {
	*l1test.Deployment
	t     *testing.T
	ctx   context.Context
	chain *l1test.Chain
	// keys have 1 ETH each.
	keys []*protocol.Signer

	summary protocol.Summary
	payouts []protocol.Payout
	changes []protocol.SignerChange
	// lacksTransitions means that no resolved root has a certificate.
	lacksTransitions bool

	proxyURL string
	// laggingBlock, unless it is 0, is the block that the proxy reports as the latest.
	laggingBlock atomic.Uint64
	// suggestedTipWei, unless it is 0, replaces the node's suggestion.
	suggestedTipWei atomic.Uint64
	isDown          atomic.Bool
}

func startFixture(t *testing.T) *fixture {
	chain := l1test.StartChain(t)
	f := &fixture{t: t, ctx: chain.Context, chain: chain}
	f.Deployment = chain.Deploy(chain.NewDeployment(l1test.NewSigners(3)...))
	f.keys = []*protocol.Signer{chain.NewFundedSigner(), chain.NewFundedSigner()}
	f.changes = []protocol.SignerChange{f.Options.Signers}
	chain.SendCall(f.NewDepositCall(protocol.Address{1}, l1test.Ether))
	chain.SetSchedule(geth.Schedule{})
	f.startProxy()
	return f
}

// startProxy serves L1 to the relayers. In every test, it fails on a log query, which providers limit.
func (f *fixture) startProxy() {
	f.proxyURL = l1test.StartProxy(f.t, f.chain.URL, func(request []byte, forward l1test.Handler) []byte {
		assert.NotRegexp(f.t, "Logs|Filter", gjson.GetBytes(request, "method").String())
		if f.isDown.Load() {
			return nil
		}
		if tip := f.suggestedTipWei.Load(); tip > 0 && bytes.Contains(request, []byte("eth_maxPriorityFeePerGas")) {
			return l1test.ReplaceQuantity(forward(request), "result", tip)
		}
		if block := f.laggingBlock.Load(); block > 0 {
			request = bytes.ReplaceAll(request, []byte("latest"), []byte(hexutil.EncodeUint64(block)))
			return l1test.ReplaceQuantity(forward(request), "timestamp", uint64(time.Now().Add(-2*time.Minute).Unix()))
		}
		return forward(request)
	})
}

func (f *fixture) newRelayer(key *protocol.Signer, edits ...func(*relayer.Config)) *relayer.Relayer {
	c := relayer.DefaultConfig()
	c.L1URL = f.proxyURL
	for _, edit := range edits {
		edit(&c)
	}
	r, err := relayer.NewRelayer(c, f.Domain, key, f,
		service.NewRuntime(slog.New(slog.NewTextHandler(f.t.Output(), nil))))
	require.NoError(f.t, err)
	return r
}

func (f *fixture) buildEmptyBlock() uint64 {
	f.t.Helper()
	number, err := f.chain.BuildBlockWith(f.ctx)
	require.NoError(f.t, err)
	return number
}

// relayUntilCurrent alternates rounds and blocks until L1 has everything, and returns the number of blocks.
func (f *fixture) relayUntilCurrent(relayers ...*relayer.Relayer) (blockCount int) {
	f.t.Helper()
	for !f.isCurrent() {
		var err error
		for _, r := range relayers {
			err = errors.Join(err, r.RunRound(f.ctx))
		}
		require.Less(f.t, blockCount, 100, "the last round ended with: %v", err)
		f.chain.IncludePending()
		blockCount++
	}
	return blockCount
}

func (f *fixture) getProgress() l1.Progress {
	progress, err := f.GetProgress(f.ctx, nil)
	require.NoError(f.t, err)
	return progress
}

func (f *fixture) isCurrent() bool {
	progress := f.getProgress()
	return progress.NextEpoch == uint64(f.summary.ResolvedEpoch)+1 && progress.PayoutCount == uint64(len(f.payouts))
}

func (f *fixture) getNonce(key *protocol.Signer) uint64 {
	nonce, err := f.Client.NonceAt(f.ctx, key.Address(), nil)
	require.NoError(f.t, err)
	return nonce
}

// addPayouts appends payouts of 1 wei to recipient.
func (f *fixture) addPayouts(count int) {
	for range count {
		f.summary.PayoutCount++
		f.payouts = append(f.payouts, protocol.Payout{
			Number: f.summary.PayoutCount, Kind: protocol.PayoutReward, Recipient: recipient,
			Amount: protocol.NewAmount(1),
		})
	}
}

var recipient = protocol.Address{0xaa}

func (f *fixture) requirePayoutsCreditedOnce() {
	f.t.Helper()
	credit, err := f.GetCredit(f.ctx, recipient)
	require.NoError(f.t, err)
	require.Equal(f.t, protocol.NewAmount(uint64(len(f.payouts))), credit)
}

func (f *fixture) changeReplicas(incoming []*protocol.Signer, signers ...*protocol.Signer) {
	version := protocol.Uint64(len(f.changes))
	f.changes = append(f.changes, f.NewSignerChange(version, l1test.ListAddresses(incoming...), signers...))
	f.Replicas = incoming
}

func (f *fixture) GetSummary(context.Context) (protocol.Summary, error) { return f.summary, nil }

func (f *fixture) GetRoot(_ context.Context, epoch protocol.Uint64) (*protocol.Root, error) {
	return new(f.NewRoot(epoch, f.Replicas...)), nil
}

func (f *fixture) GetTransitions(_ context.Context, first protocol.Uint64, limit int) ([]protocol.Transition, error) {
	if f.lacksTransitions {
		return nil, assert.AnError
	}
	var transitions []protocol.Transition
	for offset := range protocol.Uint64(limit) {
		transitions = append(transitions, f.NewTransition(first+offset, f.Replicas...))
	}
	return transitions, nil
}

func (f *fixture) GetSignerChanges(context.Context) ([]protocol.SignerChange, error) {
	return f.changes, nil
}

func (f *fixture) GetPayouts(
	_ context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Payout], error) {
	remaining := f.payouts[cursor-1:]
	return protocol.Page[protocol.Payout]{Items: remaining[:min(limit, len(remaining))]}, nil
}

func (f *fixture) GetPayoutCertificate(_ context.Context, count protocol.Uint64) (*protocol.PayoutCertificate, error) {
	certificate := protocol.PayoutCertificate{
		L1ChainID: geth.ChainID, Vault: f.Vault.Address, PayoutCount: count,
		DepositCount: 1, DepositHash: protocol.ChainDeposit(protocol.Hash{}, protocol.Address{1}, l1test.Ether),
	}
	for _, payout := range f.payouts[:count] {
		certificate.PayoutHash = protocol.ChainPayout(certificate.PayoutHash, payout)
	}
	certificate.Signatures = l1test.SignDigest(f.Domain.HashPayouts(certificate), f.Replicas...)
	return &certificate, nil
}
