package opgeth

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// L1Contract names a contract that the chain needs on L1 besides its portal. It has no proxy, and its constructor never
// runs. So its address is a constant, which the L2 genesis can name before any key or portal exists.
type L1Contract string

// The L1 contracts.
const (
	L1Messenger L1Contract = "L1CrossDomainMessenger"
	L1Bridge    L1Contract = "L1StandardBridge"
	// L1Token is an ERC-20 token that anyone can mint, by sending it ETH.
	L1Token L1Contract = "WETH98"
)

// returnRemainingCode is creation code that returns the bytes after it:
// PUSH1 11, CODESIZE, SUB, DUP1, PUSH1 11, PUSH0, CODECOPY, PUSH0, RETURN.
const returnRemainingCode = "0x600b380380600b5f395ff3"

func (c L1Contract) newCreationCall() (l1.Call, protocol.Address) {
	artifact := &l1.Artifact{Name: string(c), Bytecode: returnRemainingCode}
	return l1.NewCreationCall(protocol.Hash{}, artifact, getRuntimeCodes()[string(c)])
}

// GetAddress returns the contract's address on every devnet.
func (c L1Contract) GetAddress() protocol.Address {
	_, address := c.newCreationCall()
	return address
}

// encodeCall returns the calldata of a method whose arguments are all static.
func encodeCall(signature string, arguments ...protocol.Hash) []byte {
	data := crypto.Keccak256([]byte(signature))[:4]
	for _, argument := range arguments {
		data = append(data, argument[:]...)
	}
	return data
}

// DeployL1Contracts creates each L1Contract and connects it to portal. It skips the steps that are already done.
func DeployL1Contracts(ctx context.Context, client *l1.Client, wallet *l1.Wallet, portal protocol.Address) error {
	readWord := func(address protocol.Address, signature string) (protocol.Hash, error) {
		output, err := client.CallContract(ctx, ethereum.CallMsg{To: &address, Data: encodeCall(signature)}, nil)
		return common.BytesToHash(output), err
	}
	superchainConfig, superchainError := readWord(portal, "superchainConfig()")
	systemConfig, systemError := readWord(portal, "systemConfig()")
	if err := errors.Join(superchainError, systemError); err != nil {
		return err
	}
	const initializer = "initialize(address,address,address)"
	for contract, data := range map[L1Contract][]byte{
		L1Messenger: encodeCall(initializer, superchainConfig, encodeAddress(portal), systemConfig),
		L1Bridge:    encodeCall(initializer, encodeAddress(L1Messenger.GetAddress()), superchainConfig, systemConfig),
	} {
		if err := contract.createIfAbsent(ctx, client, wallet); err != nil {
			return err
		}
		current, err := readWord(contract.GetAddress(), "systemConfig()")
		if err == nil && current != systemConfig {
			description := fmt.Sprintf("%s.initialize", contract)
			_, err = wallet.Send(ctx, l1.Call{Description: description, To: contract.GetAddress(), Data: data})
		}
		if err != nil {
			return err
		}
	}
	return L1Token.createIfAbsent(ctx, client, wallet)
}

func (c L1Contract) createIfAbsent(ctx context.Context, client *l1.Client, wallet *l1.Wallet) error {
	call, address := c.newCreationCall()
	code, err := client.CodeAt(ctx, address, nil)
	if err == nil && len(code) == 0 {
		_, err = wallet.Send(ctx, call)
	}
	return err
}
