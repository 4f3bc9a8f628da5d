package opstack

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func newTestWithdrawal() Withdrawal {
	return Withdrawal{
		Nonce: EncodeNonce(5), Sender: protocol.Address{1}, Target: protocol.Address{2},
		Value: protocol.NewAmount(7), GasLimit: hexutil.U256{21000}, Data: []byte{0xc0, 0xff, 0xee},
	}
}

// The expected values are the output of viem's encoders for the same withdrawal.
func TestEncodingsMatchViem(t *testing.T) {
	withdrawal := newTestWithdrawal()
	log := withdrawal.NewLog()
	require.Equal(t, "0x90c5d81de1ddbb6c924664dd540a54c065aa565f82c56df7c63b3a370583b81d", withdrawal.Hash().Hex())
	require.Equal(
		t,
		"0x962b1c3939195de4afd70b62b0e9201f249e1f91a0e42c90a02be23c798821b0",
		GetStorageSlot(withdrawal.Hash()).Hex(),
	)
	require.Equal(
		t,
		"0x92d8d77ccec8e2a257424e361241cf2a892442251e939c6be40c255ae72fe9f7",
		crypto.Keccak256Hash(withdrawal.EncodeCall()).Hex(),
	)
	require.Equal(t, "0x36833b3be6617b759eef01c4179b3804a34aa1ca7595230d414fbe333d709f82",
		crypto.Keccak256Hash(protocol.HashesToBytes(log.Topics), log.Data).Hex())
}

func FuzzDecodeCall(f *testing.F) {
	original := newTestWithdrawal()
	f.Add(original.EncodeCall())
	f.Add(original.EncodeCall()[:100])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, callData []byte) {
		withdrawal, err := DecodeCall(original.Sender, original.Value, callData)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidCall)
			return
		}
		decoded, err := DecodeCall(original.Sender, original.Value, withdrawal.EncodeCall())
		require.NoError(t, err)
		require.Equal(t, withdrawal.Hash(), decoded.Hash())
	})
}
