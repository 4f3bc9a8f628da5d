package l1

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// ComputeVaultAddress returns the address at which Deploy creates the vault, which only owner can then initialize.
// It depends on the whole genesis except genesis.Vault.Address, and on no nonce.
func ComputeVaultAddress(genesis protocol.Genesis, owner protocol.Address) protocol.Address {
	creationCode := encodeCreation(vaultArtifact, bindings.Vault.PackConstructor(owner))
	return computeAddress(computeVaultSalt(genesis), creationCode)
}

func computeVaultSalt(genesis protocol.Genesis) protocol.Hash {
	genesis.Vault = &protocol.Vault{L1ChainID: genesis.Vault.L1ChainID}
	return genesis.Hash()
}

func encodeCreation(artifact *Artifact, arguments []byte) []byte {
	return slices.Concat(common.FromHex(artifact.Bytecode), arguments)
}

func computeAddress(salt protocol.Hash, creationCode []byte) protocol.Address {
	return crypto.CreateAddress2(params.DeterministicFactoryAddress, salt, crypto.Keccak256(creationCode))
}

// NewCreationCall returns a call of the chain's CREATE2 factory (EIP-7997), and the address of the contract that it
// creates. That address commits to the code and the arguments, so it does not matter who makes the call.
func NewCreationCall(salt protocol.Hash, artifact *Artifact, arguments []byte) (Call, protocol.Address) {
	creationCode := encodeCreation(artifact, arguments)
	call := Call{
		Description: "new " + artifact.Name,
		To:          params.DeterministicFactoryAddress,
		Data:        slices.Concat(salt[:], creationCode),
	}
	return call, computeAddress(salt, creationCode)
}

// createContract creates a contract unless it exists.
func (d *deployer) createContract(
	ctx context.Context, salt protocol.Hash, artifact *Artifact, arguments []byte,
) (Contract, error) {
	call, address := NewCreationCall(salt, artifact, arguments)
	contract := d.client.BindContract(artifact, address)
	code, err := d.client.CodeAt(ctx, address, nil)
	if err != nil || len(code) > 0 {
		return contract, err
	}
	factoryCode, err := d.client.CodeAt(ctx, call.To, nil)
	if err != nil {
		return contract, err
	}
	if len(factoryCode) == 0 {
		return contract, fmt.Errorf("the L1 lacks the CREATE2 factory of EIP-7997 at %s", call.To)
	}
	return contract, d.sendCall(ctx, call)
}
