package l1_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// buildProof returns the proof for a state whose message passer has only this withdrawal.
func buildProof(t *testing.T, withdrawal *opstack.Withdrawal) opstack.Proof {
	key := crypto.Keccak256(opstack.GetStorageSlot(withdrawal.Hash()).Bytes())
	storage := trie.NewEmpty(nil)
	require.NoError(t, storage.Update(key, []byte{1}))
	var nodes trienode.ProofList
	require.NoError(t, storage.Prove(key, &nodes))
	return opstack.Proof{
		OutputRootProof: opstack.OutputRootProof{MessagePasserStorageRoot: storage.Hash()},
		WithdrawalProof: []hexutil.Bytes{[]byte(nodes[0])},
	}
}

// The portal accepts and keeps a proof against a void game, and refuses it only at finalization.
func TestWithdrawalIsProvenAgainOnceItsGameIsVoid(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := &opstack.Withdrawal{Target: protocol.Address{0xaa}, Value: l1test.Ether}
	proof := buildProof(t, withdrawal)
	isProven := func() bool {
		result, err := d.IsProven(chain.Context, withdrawal, chain.Owner.Address())
		require.NoError(t, err)
		return result
	}
	proveAtEpoch := func(epoch protocol.Uint64) protocol.Address {
		root := d.NewRoot(epoch)
		root.Root = proof.OutputRootProof.Hash()
		root.Signatures = l1test.SignDigest(d.Domain.HashRoot(root), d.Replicas...)
		receipt := chain.SendCall(d.NewRootsCall(root))
		game, err := d.FindGame(chain.Context, 1)
		require.NoError(t, err)
		chain.SendCall(d.NewProveCall(withdrawal, game, proof))
		require.True(t, isProven())
		return receipt.Logs[0].Address
	}
	voidGame := func(call l1.Call) {
		chain.SendCall(bindGuardian(t, d).NewNamedCall("execute", call.To, []byte(call.Data)))
		assert.False(t, isProven(), call.Description)
		_, err := d.FindGame(chain.Context, 1)
		assert.ErrorContains(t, err, "void", call.Description)
	}

	voidGame(d.Portal.NewNamedCall("blacklistDisputeGame", proveAtEpoch(1)))
	proveAtEpoch(2)
	voidGame(d.Portal.NewNamedCall("setRespectedGameType", l1.GetGameType(d.Domain)))
	proveAtEpoch(3)

	var call l1.Call
	require.NoError(t, service.WaitUntil(chain.Context, l1test.QuickBlocks.Interval, func() (err error) {
		call, err = d.NewFinalizeCall(chain.Context, withdrawal, chain.Owner.Address())
		return err
	}))
	chain.SendCall(call)
	require.Equal(t, withdrawal.Value, chain.GetBalance(withdrawal.Target))
}

func TestFactoryBondDelaysRootsAndLosesNone(t *testing.T) {
	chain, d := startDeployment(t)
	call := d.NewRootsCall(d.NewRoot(1, d.Replicas...))
	chain.SendCall(d.Factory.NewNamedCall("setInitBond", l1.GetGameType(d.Domain), big.NewInt(1)))
	chain.RequireRevert(call, "IncorrectBondAmount")
	chain.SendCall(d.Factory.NewNamedCall("setInitBond", l1.GetGameType(d.Domain), new(big.Int)))
	chain.SendCall(call)
}
