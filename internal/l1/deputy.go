package l1

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

const (
	// maxModuleCount is the page size of the only request for a Safe's modules.
	maxModuleCount = 256
	// maxDeputySlot bounds the search for the deputy in a module's storage. Version 2 has it in slot 2.
	maxDeputySlot = 16
)

// deputyModule is a DeputyPauseModule of version 2 or later.
type deputyModule struct{ Contract }

// ListDeputies returns the keys that can pause the portal through a module of its guardian. It returns nil only if the
// guardian is no Safe.
func (c *Contracts) ListDeputies(ctx context.Context) ([]protocol.Address, error) {
	safe, err := Read(ctx, c.Portal, bindings.Portal.PackGuardian(), bindings.Portal.UnpackGuardian)
	if err != nil {
		return nil, err
	}
	modules, err := c.Client.readDeputyModules(ctx, safe)
	if modules == nil {
		return nil, err
	}
	deputies := slices.AppendSeq([]protocol.Address{}, maps.Keys(modules))
	slices.SortFunc(deputies, protocol.Address.Cmp)
	return deputies, nil
}

// readDeputyModules maps each deputy to a module of a Safe. It returns nil if safe is no Safe.
func (c *Client) readDeputyModules(
	ctx context.Context, safe protocol.Address,
) (map[protocol.Address]*deputyModule, error) {
	listHead := protocol.Address{19: 1}
	page, err := Read(ctx, c.BindContract(safeArtifact, safe),
		bindings.Safe.PackGetModulesPaginated(listHead, big.NewInt(maxModuleCount)),
		bindings.Safe.UnpackGetModulesPaginated)
	if err != nil {
		return nil, ignoreMissingMethod(err)
	}
	modules := map[protocol.Address]*deputyModule{}
	for _, address := range page.Modules {
		module := c.BindContract(deputyArtifact, address)
		deputy, err := Read(ctx, module, bindings.Deputy.PackDeputy(), bindings.Deputy.UnpackDeputy)
		if err == nil && modules[deputy] == nil {
			modules[deputy] = &deputyModule{module}
		} else if err := ignoreMissingMethod(err); err != nil {
			return nil, err
		}
	}
	return modules, nil
}

// ignoreMissingMethod returns nil if Read has failed because the account lacks the method or has no code.
func ignoreMissingMethod(err error) error {
	if isRevert(err) || errors.Is(err, ErrNotDeployed) {
		return nil
	}
	return err
}

// newPauseCall signs with the lowest unused nonce. A signature is valid until its nonce is used, so with random nonces
// every replaced or dropped transaction would leave one with which anyone could pause the portal again.
func (m deputyModule) newPauseCall(
	ctx context.Context, deputy protocol.DigestSigner, identifier protocol.Address,
) (Call, error) {
	var nonce protocol.Hash
	for index, isUsed := 0, true; isUsed; index++ {
		nonce = crypto.Keccak256Hash(fmt.Appendf(nil, "arbiter pause %d", index))
		var err error
		isUsed, err = Read(ctx, m.Contract, bindings.Deputy.PackUsedNonces(nonce), bindings.Deputy.UnpackUsedNonces)
		if err != nil {
			return Call{}, err
		}
	}
	signature, err := m.signMessage(ctx, deputy,
		hashStruct("PauseMessage(bytes32 nonce,address identifier)", nonce[:], identifier[:]))
	return m.NewCall(bindings.Deputy.PackPause(nonce, identifier, signature[:])), err
}

// newSimulatedPauseCall signs with a temporary key, which it makes the deputy in overrides. The real deputy's signature
// would let the L1 node's operator pause the portal at any time.
func (m deputyModule) newSimulatedPauseCall(
	ctx context.Context, deputy, identifier protocol.Address, overrides stateOverrides,
) (Call, error) {
	for index := range byte(maxDeputySlot) {
		slot := protocol.Hash{31: index}
		value, err := m.client.StorageAt(ctx, m.Address, slot, nil)
		if err != nil {
			return Call{}, fmt.Errorf("read the storage of DeputyPauseModule %s: %w", m.Address, err)
		}
		if common.BytesToAddress(value) == deputy {
			substitute := protocol.GenerateSigner()
			storage := map[protocol.Hash]protocol.Hash{slot: common.BytesToHash(substitute.Address().Bytes())}
			overrides[m.Address] = map[string]any{"stateDiff": storage}
			return m.newPauseCall(ctx, substitute, identifier)
		}
	}
	return Call{}, fmt.Errorf("the first %d storage slots of DeputyPauseModule %s lack its deputy",
		maxDeputySlot, m.Address)
}

// SignDeputyConsent returns the signature that the constructor or setDeputy of the DeputyPauseModule at module needs to
// make the wallet's key its deputy. The module need not exist yet.
func (w *Wallet) SignDeputyConsent(ctx context.Context, module protocol.Address) (protocol.Signature, error) {
	message := hashStruct("DeputyAuthMessage(address deputy)", w.Address().Bytes())
	return deputyModule{w.client.BindContract(deputyArtifact, module)}.signMessage(ctx, w.signer, message)
}

// signMessage signs a struct in the module's EIP-712 domain.
func (m deputyModule) signMessage(
	ctx context.Context, signer protocol.DigestSigner, structHash []byte,
) (protocol.Signature, error) {
	chainID, err := m.client.ChainID(ctx)
	if err != nil {
		return protocol.Signature{}, fmt.Errorf("read the L1 chain ID: %w", err)
	}
	domain := hashStruct("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)",
		crypto.Keccak256([]byte("DeputyPauseModule")), crypto.Keccak256([]byte("1")), chainID.Bytes(), m.Address[:])
	return signer.SignDigestContext(ctx, crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, structHash))
}

// hashStruct is EIP-712's hashStruct for big-endian fields of at most 32 bytes.
func hashStruct(structType string, fields ...[]byte) []byte {
	encoded := crypto.Keccak256([]byte(structType))
	for _, field := range fields {
		encoded = append(encoded, common.LeftPadBytes(field, common.HashLength)...)
	}
	return crypto.Keccak256(encoded)
}
