package l1

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// ErrPaymentFails means that the portal would mark a withdrawal as finalized without paying it.
var ErrPaymentFails = errors.New("the portal lacks the ETH or the target rejects it, so finalizing would lose it")

var errVoidGame = errors.New("the portal's guardian or an upgrade has voided it, so the withdrawal needs the next root")

var errNoGame = errors.New("not on L1 yet")

var errGameTooNew = errors.New("the portal accepts a proof only in a later block than its game")

// estimationAddress is the only sender for which the portal reverts if a withdrawal's payment fails.
var estimationAddress = protocol.Address{19: 1}

// Game is an entry of the factory's list.
type Game struct {
	// Index is the position in that list, which is not the epoch.
	Index         *big.Int
	L2BlockNumber protocol.Uint64
	Root          protocol.Hash
	creationTime  uint64
}

// FindGame returns the deployment's latest game, or an error if that is void or does not cover an L2 block yet.
func (c *Contracts) FindGame(ctx context.Context, l2BlockNumber protocol.Uint64) (Game, error) {
	nextEpoch, epochError := Read(ctx, c.Relay, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
	count, countError := Read(ctx, c.Factory, bindings.Factory.PackGameCount(), bindings.Factory.UnpackGameCount)
	if err := errors.Join(epochError, countError); err != nil {
		return Game{}, err
	}
	epoch := max(1, c.Domain.EpochOfBlock(l2BlockNumber))
	var games []bindings.IDisputeGameFactoryGameSearchResult
	var err error
	if nextEpoch > 1 && count.Sign() > 0 {
		one := big.NewInt(1)
		games, err = Read(ctx, c.Factory,
			bindings.Factory.PackFindLatestGames(GetGameType(c.Domain), count.Sub(count, one), one),
			bindings.Factory.UnpackFindLatestGames)
	}
	if err != nil {
		return Game{}, err
	}
	var block protocol.Uint64
	if len(games) > 0 {
		extraData := games[0].ExtraData
		block = protocol.Uint64(new(big.Int).SetBytes(extraData[:min(len(extraData), common.HashLength)]).Uint64())
	}
	if len(games) == 0 || block < l2BlockNumber {
		return Game{}, fmt.Errorf("the root of epoch %d is %w", epoch, errNoGame)
	}
	entry, err := Read(ctx, c.Factory,
		bindings.Factory.PackGameAtIndex(games[0].Index), bindings.Factory.UnpackGameAtIndex)
	if err == nil {
		_, err = c.checkGame(ctx, entry.Proxy)
	}
	if err != nil {
		return Game{}, err
	}
	return Game{
		Index: games[0].Index, L2BlockNumber: block, Root: games[0].RootClaim, creationTime: entry.Timestamp,
	}, nil
}

// FindProvableGame is FindGame for the newest game against which the portal accepts a proof now. If the latest game is
// too new for that, it takes the latest one of the block before head.
func (c *Contracts) FindProvableGame(
	ctx context.Context, head *types.Header, l2BlockNumber protocol.Uint64,
) (Game, error) {
	game, err := c.AtBlock(head.Number).FindGame(ctx, l2BlockNumber)
	if err == nil {
		err = c.CheckGameAge(ctx, game)
	}
	if errors.Is(err, errGameTooNew) {
		return c.AtBlock(new(big.Int).Sub(head.Number, common.Big1)).FindGame(ctx, l2BlockNumber)
	}
	return game, err
}

// IsGameMissing reports whether an error of FindGame only means that the withdrawal must wait for a later root.
func IsGameMissing(err error) bool { return errors.Is(err, errNoGame) || errors.Is(err, errVoidGame) }

// checkGame returns a game's creation time, or errVoidGame if the portal finalizes no withdrawal against it.
// Portal 3.10.0 still accepts proofs against such a game.
func (c *Contracts) checkGame(ctx context.Context, address protocol.Address) (uint64, error) {
	game := c.Client.BindContract(gameArtifact, address)
	gameType, typeError := Read(ctx, game, bindings.Game.PackGameType(), bindings.Game.UnpackGameType)
	creationTime, creationError := Read(ctx, game, bindings.Game.PackCreatedAt(), bindings.Game.UnpackCreatedAt)
	retirementTime, retirementError := Read(ctx, c.Portal,
		bindings.Portal.PackRespectedGameTypeUpdatedAt(), bindings.Portal.UnpackRespectedGameTypeUpdatedAt)
	isBlacklisted, blacklistError := Read(ctx, c.Portal,
		bindings.Portal.PackDisputeGameBlacklist(address), bindings.Portal.UnpackDisputeGameBlacklist)
	if err := errors.Join(typeError, creationError, retirementError, blacklistError); err != nil {
		return 0, err
	}
	// Portal 3.10.0 still accepts a game from the second of the retirement. Later versions do not.
	isVoid := gameType != GetGameType(c.Domain) || creationTime <= retirementTime || isBlacklisted
	if !isVoid {
		var err error
		if isVoid, err = c.isRefusedByRegistry(ctx, game); err != nil {
			return 0, err
		}
	}
	if isVoid {
		return 0, fmt.Errorf("game %s: %w", address, errVoidGame)
	}
	return creationTime, nil
}

// isRefusedByRegistry reports whether the portal has a registry, and the game names another or was created while the
// registry respected another game type.
func (c *Contracts) isRefusedByRegistry(ctx context.Context, game Contract) (bool, error) {
	registry, err := c.Client.readRegistry(ctx, c.Portal.Address)
	if err != nil || registry == (protocol.Address{}) {
		return false, err
	}
	gameRegistry, registryError := c.Client.readRegistry(ctx, game.Address)
	wasRespected, respectedError := Read(ctx, game,
		bindings.Game.PackWasRespectedGameTypeWhenCreated(), bindings.Game.UnpackWasRespectedGameTypeWhenCreated)
	return gameRegistry != registry || !wasRespected, errors.Join(registryError, respectedError)
}

// NewProveCall returns the call that proves a withdrawal against a game.
func (c *Contracts) NewProveCall(withdrawal *opstack.Withdrawal, game Game, proof opstack.Proof) Call {
	return c.Portal.NewCall(bindings.Portal.PackProveWithdrawalTransaction(encodeWithdrawal(withdrawal), game.Index,
		encodeOutputRootProof(proof.OutputRootProof), proof.ListPortalNodes(withdrawal.Hash())))
}

func encodeOutputRootProof(output opstack.OutputRootProof) bindings.TypesOutputRootProof {
	return bindings.TypesOutputRootProof{
		Version: output.Version, StateRoot: output.StateRoot, MessagePasserStorageRoot: output.MessagePasserStorageRoot,
		LatestBlockhash: output.LatestBlockhash,
	}
}

// CheckGameAge returns an error if a proof against game must wait for the next block. A portal with a registry accepts
// none with its game's timestamp, and a node simulates a call with that of the latest block.
func (c *Contracts) CheckGameAge(ctx context.Context, game Game) error {
	registry, err := c.Client.readRegistry(ctx, c.Portal.Address)
	if err != nil || registry == (protocol.Address{}) {
		return err
	}
	head, err := c.Client.GetHead(ctx)
	if err == nil && head.Time <= game.creationTime {
		return errGameTooNew
	}
	return err
}

// NewFinalizeCall returns the call that pays a withdrawal which submitter has proven. It fails unless the portal would
// accept the call now, and returns ErrPaymentFails if the portal would accept it without paying.
func (c *Contracts) NewFinalizeCall(
	ctx context.Context, withdrawal *opstack.Withdrawal, submitter protocol.Address,
) (Call, error) {
	call := c.Portal.NewCall(bindings.Portal.PackFinalizeWithdrawalTransactionExternalProof(
		encodeWithdrawal(withdrawal), submitter))
	call.checkReceipt = c.checkPayment
	call.CheckState = func(ctx context.Context, _ *big.Int) error {
		_, err := c.estimateFinalization(ctx, call)
		if errors.Is(err, ErrPaymentFails) {
			return service.MarkPermanent(err)
		}
		return err
	}
	var err error
	call.MinimumGas, err = c.estimateFinalization(ctx, call)
	return call, err
}

// estimateFinalization includes the target's gas. For any other sender, the call also succeeds if the target fails.
func (c *Contracts) estimateFinalization(ctx context.Context, call Call) (uint64, error) {
	gas, err := c.Client.EstimateGas(ctx, ethereum.CallMsg{From: estimationAddress, To: &call.To, Data: call.Data})
	if hasErrorID(err, bindings.OptimismPortal2GasEstimationErrorID()) ||
		hasErrorID(err, bindings.ILockboxPortalOptimismPortalGasEstimationErrorID()) {
		return 0, ErrPaymentFails
	}
	return gas, explainRevert(err)
}

// checkPayment returns an error unless receipt shows the payment, which can fail although its simulation succeeded.
func (c *Contracts) checkPayment(receipt *types.Receipt) error {
	// The target's events precede the portal's.
	for _, log := range slices.Backward(receipt.Logs) {
		if log.Address != c.Portal.Address {
			continue
		}
		if isHeldEvent(log) {
			return fmt.Errorf("transaction %s has finalized the withdrawal, and the portal's bridge hook holds it "+
				"until the chain's operator releases it", receipt.TxHash)
		}
		switch event, err := bindings.Portal.UnpackWithdrawalFinalizedEvent(log); {
		case err != nil:
			continue
		case !event.Success:
			return fmt.Errorf("transaction %s has finalized the withdrawal without paying it, because the portal's "+
				"call to the target failed", receipt.TxHash)
		}
		for _, candidate := range receipt.Logs {
			if decodeFailedMessage(candidate, log) != nil {
				return fmt.Errorf("transaction %s has finalized the withdrawal, but its message failed: messenger %s "+
					"keeps it until somebody repeats relayMessage", receipt.TxHash, candidate.Address)
			}
		}
		return nil
	}
	return fmt.Errorf("transaction %s has not finalized the withdrawal", receipt.TxHash)
}

func hasErrorID(err error, id protocol.Hash) bool { return bytes.Equal(getRevertData(err), id[:4]) }

// SelectGasLimit returns the gas limit for a new withdrawal: requested unless that is 0, or else one that leaves the
// target twice the gas that it needs now. It fails if the portal could finalize that withdrawal without paying it.
func (c *Contracts) SelectGasLimit(
	ctx context.Context, target protocol.Address, value protocol.Amount, requested uint64,
) (uint64, error) {
	// A node that lags can lack the target's code.
	if _, err := c.Client.GetCurrentHead(ctx); err != nil {
		return 0, fmt.Errorf("simulate the payment to %s on L1: %w", target, err)
	}
	// The override gives the portal the value, which it may hold in a lockbox or receive later.
	wei := (*hexutil.Big)(ToWei(value))
	payment := map[string]any{"from": c.Portal.Address, "to": target, "value": wei}
	override := map[protocol.Address]any{c.Portal.Address: map[string]any{"balance": wei}}
	var estimate hexutil.Uint64
	err := c.Client.Client.Client().CallContext(ctx, &estimate, "eth_estimateGas", payment, "latest", override)
	gasLimit := cmp.Or(requested, min(max(2*uint64(estimate), opstack.SafeGasLimit), opstack.MaxGasLimit))
	if err == nil && gasLimit >= uint64(estimate) {
		err = c.simulatePayment(ctx, target, wei, gasLimit)
	}
	switch {
	case isRevert(err) || target == c.Portal.Address:
		return 0, fmt.Errorf("target %s rejects the payment on L1, so the withdrawal would be lost", target)
	case err != nil:
		return 0, fmt.Errorf("simulate the payment to %s on L1: %w", target, err)
	case gasLimit < uint64(estimate):
		return 0, fmt.Errorf("the payment to %s needs %d gas on L1, so a gas limit of %d could lose the withdrawal",
			target, uint64(estimate), gasLimit)
	}
	return gasLimit, nil
}

func encodeWithdrawal(w *opstack.Withdrawal) bindings.TypesWithdrawalTransaction {
	return bindings.TypesWithdrawalTransaction{
		Nonce: (*uint256.Int)(&w.Nonce).ToBig(), Sender: w.Sender, Target: w.Target,
		Value: ToWei(w.Value), GasLimit: (*uint256.Int)(&w.GasLimit).ToBig(), Data: w.Data,
	}
}
