package l1

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/protocol"
)

// maxGuardedGas leaves room for a creation, and for the 1/64 of the gas that each of two more call frames retains.
const maxGuardedGas = params.MaxTxGas / 100 * 94

// guardCode is creation code that calls the portal with the bytes that follow it, and deploys nothing. It reverts if
// that call reverts, or if the condition on the balance of the ETH's holder is false.
var guardCode = strings.Join([]string{
	"73%[1]x",      // 00 PUSH20 holder
	"8031",         // 15 DUP1 BALANCE
	"5f5f604f3803", // 17 PUSH0 PUSH0 PUSH1 0x4f CODESIZE SUB
	"80604f5f39",   // 1d DUP1 PUSH1 0x4f PUSH0 CODECOPY
	"5f5f73%[2]x",  // 22 PUSH0 PUSH0 PUSH20 portal
	"5af1604157",   // 39 GAS CALL PUSH1 0x41 JUMPI
	"5f5ffd",       // 3e PUSH0 PUSH0 REVERT
	"5b903114",     // 41 JUMPDEST SWAP1 BALANCE EQ
	"%[3]s604d57",  // 45 condition PUSH1 0x4d JUMPI
	"60015ffd",     // 49 PUSH1 1 PUSH0 REVERT
	"5b00",         // 4d JUMPDEST STOP
}, "")

// The conditions of guardCode are instructions whose operand is 1 if the balance has not changed.
const (
	balanceChangedCondition   = "15" // ISZERO
	balanceUnchangedCondition = "5b" // JUMPDEST, which keeps the operand
)

// forwarderCode replaces the portal's code in a simulation. Called by the transaction's sender, it pays the call's
// value to a target, and reverts if that fails. It delegates other calls, such as the target's, to the original code.
var forwarderCode = strings.Join([]string{
	"333214602857", // 00 CALLER ORIGIN EQ PUSH1 0x28 JUMPI
	"365f5f37",     // 06 CALLDATASIZE PUSH0 PUSH0 CALLDATACOPY
	"5f5f365f",     // 0a PUSH0 PUSH0 CALLDATASIZE PUSH0
	"73%[1]x5af4",  // 0e PUSH20 original GAS DELEGATECALL
	"604d56",       // 25 PUSH1 0x4d JUMP
	"5b5f5f5f5f34", // 28 JUMPDEST PUSH0 PUSH0 PUSH0 PUSH0 CALLVALUE
	"73%[2]x",      // 2e PUSH20 target
	"67%016[3]xf1", // 43 PUSH8 gasLimit CALL
	"5b3d5f5f3e",   // 4d JUMPDEST RETURNDATASIZE PUSH0 PUSH0 RETURNDATACOPY
	"6058573d5ffd", // 52 PUSH1 0x58 JUMPI RETURNDATASIZE PUSH0 REVERT
	"5b3d5ff3",     // 58 JUMPDEST RETURNDATASIZE PUSH0 RETURN
}, "")

// GuardPayment wraps a result of NewFinalizeCall in a transaction that reverts unless ETH leaves the portal. The portal
// itself finalizes a withdrawal whose payment fails, and no simulation knows which transactions will precede the call.
//
// It returns call itself if a successful payment leaves the balance unchanged, as one of tokens does, or if the
// wrapped call would exceed the limits of a transaction.
func (c *Contracts) GuardPayment(ctx context.Context, call Call) (Call, error) {
	holder, err := c.GetEtherHolder(ctx)
	if err != nil {
		return Call{}, err
	}
	guarded := wrapInGuard(call, holder, balanceChangedCondition)
	if len(guarded.Data)-common.HashLength > params.MaxInitCodeSize || call.MinimumGas > maxGuardedGas {
		return call, nil
	}
	// A messenger keeps the ETH if its target runs out of gas, so the guard also succeeds with too little.
	guarded.MinimumGas, err = c.estimateFinalization(ctx, guarded)
	if err == nil {
		return guarded, nil
	}
	// Only a successful simulation shows that the balance is unchanged: the format of revert data varies by node.
	probe := wrapInGuard(call, holder, balanceUnchangedCondition)
	message := ethereum.CallMsg{From: estimationAddress, To: &probe.To, Data: probe.Data}
	if _, probeError := c.Client.CallContract(ctx, message, nil); probeError == nil {
		return call, nil
	}
	return Call{}, fmt.Errorf("simulate %s: %w", call.Description, err)
}

// wrapInGuard returns the call that has the CREATE2 factory run guardCode around call.
func wrapInGuard(call Call, holder protocol.Address, condition string) Call {
	var salt protocol.Hash
	rand.Read(salt[:])
	code := common.FromHex(fmt.Sprintf(guardCode, holder[:], call.To[:], condition))
	call.To = params.DeterministicFactoryAddress
	call.Data = slices.Concat(salt[:], code, call.Data)
	return call
}

// simulatePayment calls target as the portal does: with gasLimit, and in a transaction of another account.
func (c *Contracts) simulatePayment(
	ctx context.Context, target protocol.Address, wei *hexutil.Big, gasLimit uint64,
) error {
	portalCode, err := c.Client.CodeAt(ctx, c.Portal.Address, nil)
	if err != nil {
		return err
	}
	var sender, original protocol.Address
	rand.Read(sender[:])
	rand.Read(original[:])
	overrides := map[protocol.Address]map[string]any{
		sender:           {"balance": wei},
		original:         {"code": hexutil.Bytes(portalCode)},
		c.Portal.Address: {"code": "0x" + fmt.Sprintf(forwarderCode, original[:], target[:], gasLimit)},
	}
	payment := map[string]any{"from": sender, "to": c.Portal.Address, "value": wei}
	return c.Client.Client.Client().CallContext(ctx, new(hexutil.Bytes), "eth_call", payment, "latest", overrides)
}
