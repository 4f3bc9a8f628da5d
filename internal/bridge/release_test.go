package bridge

import (
	"encoding/json"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const withdrawalWei = 7

// newClaim returns a claim of withdrawalWei for recipient, against a state with 20 withdrawals per epoch.
func newClaim(t testing.TB, epoch protocol.Uint64) WithdrawalClaim {
	claim := WithdrawalClaim{Epoch: epoch, Withdrawal: opstack.Withdrawal{Target: recipient, Value: protocol.NewAmount(withdrawalWei)}}
	storage := trie.NewEmpty(nil)
	var key []byte
	for index := 20 * uint64(epoch); index > 0; index-- {
		claim.Withdrawal.Nonce = opstack.EncodeNonce(index)
		key = crypto.Keccak256(opstack.GetStorageSlot(claim.Withdrawal.Hash()).Bytes())
		storage.MustUpdate(key, []byte{1})
	}
	claim.OutputRootProof.MessagePasserStorageRoot = storage.Hash()
	var nodes trienode.ProofList
	require.NoError(t, storage.Prove(key, &nodes))
	for _, node := range nodes {
		claim.WithdrawalProof = append(claim.WithdrawalProof, []byte(node))
	}
	return claim
}

func acceptEpochs(t testing.TB, s *store, epochs ...protocol.Uint64) {
	require.NoError(t, s.updateState(func(update *transaction) error {
		for _, epoch := range epochs {
			update.acceptRoot(protocol.Root{Epoch: epoch, Root: newClaim(t, epoch).OutputRootProof.Hash()})
		}
		return nil
	}))
}

func serveStore(t *testing.T, s *store) *Client {
	handler, err := newHandler(&rpcService{store: s, logger: discardLogger})
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	bridge, err := NewClient(server.URL)
	require.NoError(t, err)
	return bridge
}

func TestInvalidClaimIsRefusedAndChangesNothing(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	acceptEpochs(t, s, 1, 2)
	bridge := serveStore(t, s)
	for name, test := range map[string]struct {
		change   func(*WithdrawalClaim)
		expected protocol.Reason
	}{
		"other value":         {func(c *WithdrawalClaim) { c.Withdrawal.Value = protocol.NewAmount(withdrawalWei + 1) }, ReasonInvalidProof},
		"other target":        {func(c *WithdrawalClaim) { c.Withdrawal.Target[0]++ }, ReasonInvalidProof},
		"other nonce":         {func(c *WithdrawalClaim) { c.Withdrawal.Nonce = opstack.EncodeNonce(1000) }, ReasonInvalidProof},
		"other data":          {func(c *WithdrawalClaim) { c.Withdrawal.Data = []byte{0} }, ReasonInvalidProof},
		"uncertified storage": {func(c *WithdrawalClaim) { c.Proof = newClaim(t, 3).Proof }, ReasonInvalidProof},
		"truncated proof":     {func(c *WithdrawalClaim) { c.WithdrawalProof = c.WithdrawalProof[:1] }, ReasonInvalidProof},
		"other epoch":         {func(c *WithdrawalClaim) { c.Epoch = 2 }, ReasonInvalidProof},
		"unresolved epoch":    {func(c *WithdrawalClaim) { *c = newClaim(t, 3) }, ReasonEpochUnresolved},
		"no epoch":            {func(c *WithdrawalClaim) { c.Epoch = 0 }, protocol.ReasonMalformed},
	} {
		claim := newClaim(t, 1)
		test.change(&claim)
		_, err := bridge.ClaimWithdrawal(t.Context(), claim)
		require.Equal(t, test.expected, protocol.GetReason(err), "%s: %v", name, err)
	}
	requireBalance(t, s, 0)
	release, err := bridge.ClaimWithdrawal(t.Context(), newClaim(t, 1))
	require.NoError(t, err)
	require.EqualValues(t, 1, release.Number)
}

func TestWithdrawalIsReleasedOnceAcrossEpochsCallersAndPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openTestStore(t, fs)
	acceptEpochs(t, s, 1, 2)
	bridge := serveStore(t, s)
	var group sync.WaitGroup
	var releaseCount atomic.Int32
	for index := range protocol.Uint64(16) {
		claim := newClaim(t, 1+index%2)
		group.Go(func() {
			if _, err := bridge.ClaimWithdrawal(t.Context(), claim); err == nil {
				releaseCount.Add(1)
			} else {
				assert.Equal(t, ReasonAlreadyReleased, protocol.GetReason(err))
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, releaseCount.Load())

	s = reopenAfterPowerLoss(t, fs)
	_, err := s.releaseWithdrawal(newClaim(t, 2), 0)
	require.Equal(t, ReasonAlreadyReleased, protocol.GetReason(err))
	requireBalance(t, s, withdrawalWei)
}

func TestHoldContinuesAfterRestartAndAppliesPerRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		acceptEpochs(t, openTestStore(t, fs), 1)
		advanceClock(time.Hour - time.Nanosecond)
		s := reopenAfterPowerLoss(t, fs)
		acceptEpochs(t, s, 2)
		_, err := s.releaseWithdrawal(newClaim(t, 1), time.Hour)
		require.Equal(t, ReasonHoldActive, protocol.GetReason(err))

		advanceClock(time.Nanosecond)
		_, err = s.releaseWithdrawal(newClaim(t, 2), time.Hour)
		require.Equal(t, ReasonHoldActive, protocol.GetReason(err))
		_, err = s.releaseWithdrawal(newClaim(t, 1), time.Hour)
		require.NoError(t, err)
	})
}

func TestHaltedBridgeReleasesNothing(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	acceptEpochs(t, s, 1)
	require.NoError(t, s.setHaltCause("root 1 differs"))
	_, err := serveStore(t, s).ClaimWithdrawal(t.Context(), newClaim(t, 1))
	require.Equal(t, ReasonHalted, protocol.GetReason(err))
	requireBalance(t, s, 0)
}

func FuzzVerifyClaim(f *testing.F) {
	s, valid := openTestStore(f, vfs.NewMem()), newClaim(f, 1)
	acceptEpochs(f, s, 1)
	seed, err := json.Marshal(valid)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var claim WithdrawalClaim
		if json.Unmarshal(data, &claim) != nil {
			return
		}
		if _, err := s.verifyClaim(claim); err == nil {
			require.Equal(t, valid.Withdrawal.Hash(), claim.Withdrawal.Hash())
		}
	})
}
