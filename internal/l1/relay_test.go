package l1_test

import (
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/protocol"
)

func startDeployment(t *testing.T) (*l1test.Chain, *l1test.Deployment) {
	chain := l1test.StartChain(t)
	return chain, chain.Deploy(chain.NewDeployment(l1test.NewSigners(3)...))
}

func readValue[T any](t *testing.T, contract l1.Contract, method string, arguments ...any) T {
	t.Helper()
	value, err := l1.ReadNamed[T](t.Context(), contract, method, arguments...)
	require.NoError(t, err)
	return value
}

// negateSignature returns the other valid encoding of an ECDSA signature.
func negateSignature(signature protocol.Signature) protocol.Signature {
	s := new(big.Int).SetBytes(signature[32:64])
	s.Sub(crypto.S256().Params().N, s).FillBytes(signature[32:64])
	signature[64] = 27 + 28 - signature[64]
	return signature
}

func TestRelayAcceptsOnlyTheNextCertifiedRoot(t *testing.T) {
	chain, d := startDeployment(t)
	outsiders := l1test.NewSigners(2)

	altered := d.NewTransition(1, d.Replicas...)
	altered.Root[0]++
	otherBlock := d.NewTransition(1, d.Replicas...)
	otherBlock.L2BlockNumber++
	otherEpoch := d.SignTransition(d.Domain.GenesisRoot, d.NewRoot(2), d.Replicas...)
	otherEpoch.Epoch = 1
	otherParent := d.SignTransition(forgedRoot, d.NewRoot(1), d.Replicas...)
	otherParent.ParentRoot = d.Domain.GenesisRoot
	malleated := d.NewTransition(1, d.Replicas[0])
	malleated.Signatures = append(malleated.Signatures, negateSignature(malleated.Signatures[0]), protocol.Signature{})
	otherDeployment := chain.Deploy(chain.NewDeployment(d.Replicas...))
	for _, root := range []protocol.Transition{
		d.NewTransition(1),
		d.NewTransition(1, d.Replicas[0]),
		d.NewTransition(1, d.Replicas[0], d.Replicas[0]),
		d.NewTransition(1, d.Replicas[0], outsiders[0], outsiders[1]),
		altered, otherBlock, otherEpoch, otherParent, malleated,
		otherDeployment.NewTransition(1, d.Replicas...),
	} {
		chain.RequireRevert(d.NewTransitionsCall(root), "InvalidCertificate")
	}

	first := d.NewTransition(1, outsiders[0], d.Replicas[2], d.Replicas[0])
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(0, d.Replicas...)), "UnexpectedEpoch[0 1]")
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(2, d.Replicas...)), "UnexpectedEpoch[2 1]")
	chain.RequireRevert(d.NewTransitionsCall(first, d.NewTransition(3, d.Replicas...)), "UnexpectedEpoch[3 2]")
	chain.SendCall(d.NewTransitionsCall(first, d.NewTransition(2, d.Replicas[1:]...)))
	chain.RequireRevert(d.NewTransitionsCall(first), "UnexpectedEpoch[1 3]")
	require.EqualValues(t, 2, readValue[*big.Int](t, d.Factory, "gameCount").Int64())
}

func TestRelayFollowsOnlyTheOutgoingMajority(t *testing.T) {
	chain, d := startDeployment(t)
	incoming := l1test.NewSigners(4)
	addresses := l1test.ListAddresses(incoming...)
	otherDeployment := chain.Deploy(chain.NewDeployment(d.Replicas...))
	for expected, changes := range map[string][]protocol.SignerChange{
		"InvalidCertificate": {
			d.NewSignerChange(1, addresses, incoming...),
			d.NewSignerChange(1, addresses, d.Replicas[0]),
			otherDeployment.NewSignerChange(1, addresses, d.Replicas...),
		},
		"StaleSignerVersion": {d.NewSignerChange(0, addresses, d.Replicas...)},
		"InvalidSigners": {
			d.NewSignerChange(1, nil, d.Replicas...),
			d.NewSignerChange(1, []protocol.Address{{}}, d.Replicas...),
			d.NewSignerChange(1, []protocol.Address{addresses[0], addresses[0]}, d.Replicas...),
		},
	} {
		for _, change := range changes {
			chain.RequireRevert(d.NewSignersCall(change), expected)
		}
	}

	change := d.NewSignersCall(d.NewSignerChange(1, addresses, d.Replicas[:2]...))
	chain.SendCall(change)
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(1, d.Replicas...)), "InvalidCertificate")
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(1, incoming[:2]...)), "InvalidCertificate[2 4]")
	chain.SendCall(d.NewTransitionsCall(d.NewTransition(1, incoming[1:]...)))

	// The first change is signed by the current set again, and only its version prevents a replay.
	chain.SendCall(d.NewSignersCall(d.NewSignerChange(9, d.Options.Signers.Signers, incoming...)))
	chain.RequireRevert(change, "StaleSignerVersion[1 9]")
}

func TestOnlyTheRelayCreatesGames(t *testing.T) {
	chain, d := startDeployment(t)
	gameType := l1.GetGameType(d.Domain)
	block := common.BigToHash(big.NewInt(60)).Bytes()
	chain.RequireRevert(d.Factory.NewNamedCall("create", gameType, forgedRoot, block), "UnauthorizedCreator")

	// This extra data ends like the arguments of a game that the relay created.
	imitation := slices.Concat(d.Relay.Address[:], forgedRoot[:], make([]byte, 32), block)
	chain.RequireRevert(d.Factory.NewNamedCall("create", gameType, forgedRoot, imitation), "UnauthorizedCreator")

	address := readValue[protocol.Address](t, d.Factory, "gameImpls", gameType)
	implementation := chain.Client.BindContract(l1.GameArtifact, address)
	initialize := implementation.NewNamedCall("initialize")
	initialize.Data = slices.Concat(initialize.Data, imitation, []byte{0, 118})
	chain.RequireRevert(initialize, "UnauthorizedCreator")
	require.Zero(t, readValue[uint8](t, implementation, "status"))
}

// The reads are those that AnchorStateRegistry makes before a newer portal trusts a game.
func TestGameHasWhatNewerPortalsRead(t *testing.T) {
	chain, d := startDeployment(t)
	gameType := l1.GetGameType(d.Domain)
	relayRoot := func(root protocol.Transition) (l1.Contract, *big.Int) {
		receipt := chain.SendCall(d.NewTransitionsCall(root))
		return chain.Client.BindContract(l1.GameArtifact, receipt.Logs[0].Address), receipt.BlockNumber
	}
	root := d.NewTransition(1, d.Replicas...)
	game, blockNumber := relayRoot(root)
	block, err := chain.Client.HeaderByNumber(chain.Context, blockNumber)
	require.NoError(t, err)

	data := readValue[[3]any](t, game, "gameData")
	extraData := binary.BigEndian.AppendUint32(common.BigToHash(big.NewInt(60)).Bytes(), uint32(block.Time))
	require.Equal(t, [3]any{gameType, [32]byte(root.Root), extraData}, data)
	require.Equal(t, [2]any{game.Address, block.Time}, readValue[[2]any](t, d.Factory, "games", data[:]...))
	const defenderWins = uint8(2)
	for method, expected := range map[string]any{
		"status": defenderWins, "createdAt": block.Time, "resolvedAt": block.Time, "gameCreator": d.Relay.Address,
		"l1Head": [32]byte(block.ParentHash), "l2SequenceNumber": big.NewInt(60), "l2BlockNumber": big.NewInt(60),
		"wasRespectedGameTypeWhenCreated": true, "anchorStateRegistry": protocol.Address{},
	} {
		require.Equal(t, expected, readValue[any](t, game, method), method)
	}
	chain.RequireRevert(game.NewNamedCall("initialize"), "UnauthorizedCreator")
	chain.RequireRevert(game.NewNamedCall("resolve"), "GameNotInProgress")

	respectOtherType := d.Portal.NewNamedCall("setRespectedGameType", uint32(0))
	chain.SendCall(bindGuardian(t, d).NewNamedCall("execute", d.Portal.Address, []byte(respectOtherType.Data)))
	game, _ = relayRoot(d.NewTransition(2, d.Replicas...))
	require.False(t, readValue[bool](t, game, "wasRespectedGameTypeWhenCreated"))
}

func TestGasPerRoot(t *testing.T) {
	chain := l1test.StartChain(t)
	firstFloor, floor := measureGasFloors(chain)
	t.Logf("floor: first root %d, later root %d", firstFloor, floor)
	for _, replicaCount := range []int{3, 5, 7} {
		d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(replicaCount)...))
		majority := d.Replicas[replicaCount/2:] // The last signers cost the most to find.
		first := chain.SendCall(d.NewTransitionsCall(d.NewTransition(1, majority...))).GasUsed
		later := chain.SendCall(d.NewTransitionsCall(d.NewTransition(2, majority...))).GasUsed
		var roots []protocol.Transition
		for epoch := range protocol.Uint64(10) {
			roots = append(roots, d.NewTransition(epoch+3, majority...))
		}
		batched := chain.SendCall(d.NewTransitionsCall(roots...)).GasUsed / 10
		t.Logf("%d replicas: first root %d, later root %d, in a batch of 10 %d", replicaCount, first, later, batched)
		require.LessOrEqual(t, first, firstFloor+firstFloor/10)
		require.LessOrEqual(t, later, floor+floor/10)
		require.Less(t, batched, later)
	}
}

// measureGasFloors returns the least gas for which the stock factory creates a game that wallets can use: an account
// calls it directly, nothing is verified, the extra data is only the block number, and the game has no code.
func measureGasFloors(chain *l1test.Chain) (firstGas, laterGas uint64) {
	factory := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...)).Factory
	chain.SendCall(factory.NewCall(bindings.Factory.PackSetImplementation(1, protocol.Address{0xaa})))
	createGame := func(root byte) uint64 {
		calldata := bindings.Factory.PackCreate(1, protocol.Hash{root}, make([]byte, 32))
		return chain.SendCall(factory.NewCall(calldata)).GasUsed
	}
	return createGame(0), createGame(1) // The first game also creates the slot of the list's length.
}

func TestSignersAreFinalizedOnlyIfTheyAreTheExpectedOnes(t *testing.T) {
	chain, d := startDeployment(t)
	incoming := l1test.ListAddresses(l1test.NewSigners(3)...)
	require.ErrorContains(t, d.CheckSignersFinalized(chain.Context, incoming), "send the change again")
	chain.SendCall(d.NewSignersCall(d.NewSignerChange(1, incoming, d.Replicas...)))
	chain.SendCall(l1.Call{}) // The previous block is finalized before this one is built.
	require.NoError(t, d.CheckSignersFinalized(chain.Context, incoming))
}
