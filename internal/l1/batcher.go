package l1

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// BatcherHeadroom is the gas that WithdrawalBatcher demands before each step: STEP_GAS plus RESERVED_GAS.
	BatcherHeadroom = 3_800_000
	// MaxBatchedGasLimit is the highest gas limit of a withdrawal for which STEP_GAS also covers the portal's own gas.
	MaxBatchedGasLimit = 3_000_000
	// batchSimulationGas leaves a transaction's margin below params.MaxTxGas. Above that limit, the Amsterdam rules
	// charge new state to a reservoir that a contract cannot measure.
	batchSimulationGas = 15_900_000
)

// Batcher is the deployment's WithdrawalBatcher. Anyone can create it, and it need not exist yet.
type Batcher struct {
	Contract
	// Creation creates the contract, and reverts if it exists.
	Creation Call
}

// BatchedState is the portal's record of a withdrawal, with regard to the proof of a Batcher.
type BatchedState struct {
	IsFinalized bool
	// HasOtherProof means that somebody has also proven the withdrawal without the Batcher.
	HasOtherProof bool
	// PaymentTime is the first timestamp at which the portal pays against the proof, or 0 if that is missing or void.
	PaymentTime uint64
	// FailureCount is the number of the caller's transactions in which the payment has failed, and FailureTime is the
	// timestamp of the last one.
	FailureCount, FailureTime uint64
}

// ProvenWithdrawal is a withdrawal with its proof against one output root.
type ProvenWithdrawal struct {
	Withdrawal *opstack.Withdrawal
	Proof      opstack.Proof
}

// BindBatcher makes no request.
func (c *Contracts) BindBatcher() Batcher {
	creation, address := NewCreationCall(protocol.Hash{}, batcherArtifact,
		bindings.Batcher.PackConstructor(c.Portal.Address, GetGameType(c.Domain)))
	return Batcher{Contract: c.Client.BindContract(batcherArtifact, address), Creation: creation}
}

// ReadStates returns the state of each hash after block. The error wraps ErrNotDeployed before the contract's creation.
func (b Batcher) ReadStates(
	ctx context.Context, block *big.Int, caller protocol.Address, hashes []protocol.Hash,
) ([]BatchedState, error) {
	words := make([][32]byte, len(hashes))
	for index, hash := range hashes {
		words[index] = hash
	}
	results, err := Read(ctx, b.AtBlock(block),
		bindings.Batcher.PackReadStates(caller, words), bindings.Batcher.UnpackReadStates)
	if err != nil {
		return nil, err
	} else if len(results) != len(hashes) {
		return nil, fmt.Errorf("read the states of %d withdrawals: %w", len(hashes), errIncompletePage)
	}
	states := make([]BatchedState, len(results))
	for index, result := range results {
		states[index] = BatchedState{
			IsFinalized: result.IsFinalized, HasOtherProof: result.HasOtherProof,
			PaymentTime:  result.PaymentTime.Uint64(),
			FailureCount: result.Failures.Count, FailureTime: result.Failures.LastTime,
		}
	}
	return states, nil
}

// NewProveCall returns the call that proves one or more withdrawals against game.
func (b Batcher) NewProveCall(game Game, withdrawals []ProvenWithdrawal) Call {
	proofs := make([]bindings.WithdrawalBatcherProof, len(withdrawals))
	for index, item := range withdrawals {
		proofs[index].Withdrawal = bindings.IWithdrawalPortalWithdrawal(encodeWithdrawal(item.Withdrawal))
		proofs[index].Nodes = item.Proof.ListPortalNodes(item.Withdrawal.Hash())
	}
	output := bindings.IWithdrawalPortalOutputRootProof(encodeOutputRootProof(withdrawals[0].Proof.OutputRootProof))
	return b.NewCall(bindings.Batcher.PackProve(game.Index, output, proofs))
}

// NewFinalizeCall returns the call that pays withdrawals. holder is the result of Contracts.GetEtherHolder.
func (b Batcher) NewFinalizeCall(holder protocol.Address, withdrawals []*opstack.Withdrawal) Call {
	encoded := make([]bindings.IWithdrawalPortalWithdrawal, len(withdrawals))
	for index, withdrawal := range withdrawals {
		encoded[index] = bindings.IWithdrawalPortalWithdrawal(encodeWithdrawal(withdrawal))
	}
	return b.NewCall(bindings.Batcher.PackFinalize(holder, encoded))
}

// MeasureSteps simulates a result of NewProveCall or NewFinalizeCall after block. It returns the gas of as many of its
// withdrawals as one transaction can hold, with 0 for each that was skipped or has failed.
func (b Batcher) MeasureSteps(
	ctx context.Context, block *big.Int, caller protocol.Address, call Call,
) ([]uint64, error) {
	message := ethereum.CallMsg{From: caller, To: &call.To, Data: call.Data, Gas: batchSimulationGas}
	output, err := b.client.CallContract(ctx, message, block)
	var results []*big.Int
	if err == nil {
		results, err = bindings.Batcher.UnpackProve(output) // Both methods have this result type.
	}
	if err != nil {
		return nil, fmt.Errorf("simulate %s: %w", call.Description, explainRevert(err))
	}
	gas := make([]uint64, len(results))
	for index, result := range results {
		gas[index] = result.Uint64()
	}
	return gas, nil
}
