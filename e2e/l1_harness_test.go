package e2e

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

var quickL1Schedule = geth.Schedule{Interval: 200 * time.Millisecond, FinalityDepth: 2}

// l1Harness is a harness whose bonds are in a vault on a real geth.
type l1Harness struct {
	*harness
	contracts *l1.Contracts
	// user has ample ETH on L1.
	user *protocol.Signer
}

func startL1Harness(t *testing.T, options deployment.Options, services ...deployment.Service) *l1Harness {
	t.Helper()
	gethBinary := l1test.GetGethBinary(t) // The build does not count against the harness's timeout.
	devnet.EnableL1(&options)
	h := &l1Harness{harness: startHarness(t, options)}
	h.startL1(gethBinary)
	require.NoError(t, h.Start(h.ctx, services...))
	return h
}

func (h *l1Harness) startL1(gethBinary string) {
	require.NoError(h.t, h.StartL1(h.ctx, gethBinary))
	h.contracts = h.L1.Contracts
	h.L1.SetSchedule(quickL1Schedule)
	var err error
	h.user, err = h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(h.t, err)
}

func (h *l1Harness) waitUntilNoError(check func() error) {
	h.t.Helper()
	require.NoError(h.t, service.WaitUntil(h.ctx, 50*time.Millisecond, check))
}

func (h *l1Harness) sendAsUser(call l1.Call) {
	h.t.Helper()
	_, err := h.L1.Client.NewWallet(h.user).Send(h.ctx, call)
	require.NoError(h.t, err)
}

func (h *l1Harness) getL1Balance(address protocol.Address) *big.Int {
	h.t.Helper()
	balance, err := h.L1.Client.BalanceAt(h.ctx, address, nil)
	require.NoError(h.t, err)
	return balance
}

// waitForL1 waits until L1 has the roots and payouts that the arbiter has now.
func (h *l1Harness) waitForL1() (progress l1.Progress) {
	h.t.Helper()
	summary := h.getSummary()
	h.waitUntilNoError(func() (err error) {
		progress, err = h.contracts.GetProgress(h.ctx, nil)
		if progress.NextEpoch <= uint64(summary.ResolvedEpoch) || progress.PayoutCount < uint64(summary.PayoutCount) {
			return fmt.Errorf("L1 is at %+v", progress)
		}
		return err
	})
	return progress
}

// withAdminKey appends the --keystore flag for a key in the admin directory.
func (h *l1Harness) withAdminKey(name string, arguments ...string) []string {
	return slices.Concat(arguments, []string{"--keystore", string(h.GetAdminKey(name).Keystore)})
}

func (h *l1Harness) requireCommandFails(expected string, arguments ...string) {
	h.t.Helper()
	require.Contains(h.t, runFailingArbiter(h.t, append(arguments, "--network", h.Directory)...), expected)
}
