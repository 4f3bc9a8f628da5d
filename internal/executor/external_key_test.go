package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestExecutorIsUnavailableWhileItsSignerHangs(t *testing.T) {
	kms := keystest.StartKMS(t)
	reference, err := keys.NewReference(t.Context(), kms.CreateKey())
	require.NoError(t, err)
	f := newFixture(t, func(genesis *protocol.Genesis) { genesis.Executors = []protocol.Address{reference.Address} })
	f.config.Key = keys.File{URL: reference.URL}
	f.startExecutor(t)

	kms.IsSilent.Store(true)
	_, err = f.client.Prove(t.Context(), f.newJob(0))
	require.ErrorIs(t, err, ErrUnavailable)
	require.Eventually(t, func() bool {
		info, _ := f.client.GetInfo(t.Context())
		return info.NotReadyReason != "" && f.runtime.CheckReadiness() != nil
	}, rolluptest.Timeout, rolluptest.PollInterval)

	kms.IsSilent.Store(false)
	require.Eventually(t, func() bool { return f.runtime.CheckReadiness() == nil },
		rolluptest.Timeout, rolluptest.PollInterval)
	receipt, err := f.client.Prove(t.Context(), f.newJob(0))
	require.NoError(t, err)
	signer, err := f.node.Domain.RecoverReceiptSigner(&receipt)
	require.NoError(t, err)
	require.Equal(t, reference.Address, signer)
}
