package bridge

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// localPeer calls a bridge's methods without a connection.
type localPeer struct{ methods *rpcService }

func (p localPeer) GetStatus(context.Context) (Status, error) { return p.methods.GetStatus(), nil }

func (p localPeer) GetRoot(_ context.Context, epoch protocol.Uint64) (*HeldRoot, error) {
	return p.methods.GetRoot(epoch)
}

func addPeer(f, other *follower) {
	f.peers = append(f.peers, &peer{peerClient: localPeer{&rpcService{follower: other}}})
}

// claimOnTwoForks claims one withdrawal on two bridges, each of which pins the signer of its own fork.
func claimOnTwoForks(t *testing.T, signers [2]*protocol.Signer, areConnected bool) (reasons [2]protocol.Reason) {
	synctest.Test(t, func(t *testing.T) {
		claims := []WithdrawalClaim{newClaim(t, 1, 1), newClaim(t, 2, 1)}
		claims[1].Epoch = 1
		require.Equal(t, claims[0].Withdrawal, claims[1].Withdrawal)
		require.NotEqual(t, claims[0].OutputRootProof, claims[1].OutputRootProof)
		var bridges [2]*follower
		for index, signer := range signers {
			fork := newArbiter()
			fork.appendRoot(claims[index].OutputRootProof.Hash())
			fork.roots[0].Signatures[0] = signer.SignDigest(newTestDomain().HashRoot(fork.roots[0]))
			bridges[index] = newHoldingFollower(t, fork)
			bridges[index].signers = []protocol.Address{signer.Address()}
		}
		for index, f := range bridges {
			if areConnected {
				addPeer(f, bridges[1-index])
			}
			runFollower(t, f)
		}
		advanceClock(2 * testHold)
		for index, f := range bridges {
			_, err := f.releaseWithdrawal(t.Context(), claims[index], testHold)
			reasons[index] = protocol.GetReason(convertOutage(err))
		}
	})
	return reasons
}

func TestBridgesOfTwoCertifiedForksHalt(t *testing.T) {
	signer := protocol.GenerateSigner()
	reasons := claimOnTwoForks(t, [2]*protocol.Signer{signer, signer}, true)
	require.Equal(t, [2]protocol.Reason{ReasonHalted, ReasonHalted}, reasons)
}

func TestPeerWithoutAValidCertificateHaltsNoBridge(t *testing.T) {
	require.Zero(t, claimOnTwoForks(t, [2]*protocol.Signer{protocol.GenerateSigner(), protocol.GenerateSigner()}, true))
}
