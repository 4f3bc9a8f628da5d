package l1

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1/bindings"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// maxProofCount bounds the reads for one withdrawal, which anyone can prove from any number of addresses.
const maxProofCount = 8

const (
	// paymentSearchTimeout covers a year of blocks at 10,000 a request and 75 ms for each.
	paymentSearchTimeout = 20 * time.Second
	// likelyPaymentBlockCount is two weeks of Ethereum's blocks, which are searched first after a proof has matured.
	likelyPaymentBlockCount = 100_000
)

// WithdrawalState is what the portal has recorded about a withdrawal.
type WithdrawalState struct {
	IsFinalized bool `json:"finalized"`
	// IsPaid is the result of the finalization, or nil if the node serves no log of one.
	IsPaid *bool `json:"paid"`
	// IsReplayable means that it is unpaid, but its target is a messenger that keeps the message for another attempt.
	IsReplayable bool `json:"replayable,omitempty"`
	// IsHeld means that the portal's bridge hook has taken it in place of the payment, and can still release it.
	IsHeld bool `json:"held,omitempty"`
	// TimeLeftMs is the rest of the portal's delays for the proof that matures first, or nil if there is none.
	TimeLeftMs *protocol.Uint64 `json:"timeLeftMs"`
}

// GetWithdrawalState reads the state of the withdrawal with a hash, whoever has proven it. It fails if the node lags.
func (c *Contracts) GetWithdrawalState(ctx context.Context, hash protocol.Hash) (WithdrawalState, error) {
	head, err := c.Client.GetCurrentHead(ctx)
	if err != nil {
		return WithdrawalState{}, err
	}
	isFinalized, err := c.IsFinalized(ctx, hash)
	if err != nil {
		return WithdrawalState{}, err
	}
	if isFinalized {
		state, _ := c.getFinalizedState(ctx, head, hash)
		return state, nil
	}
	paymentTime, err := c.findPaymentTime(ctx, hash)
	if err != nil || paymentTime == 0 {
		return WithdrawalState{}, err
	}
	timeLeft := time.Duration(max(paymentTime, head.Time)-head.Time) * time.Second
	return WithdrawalState{TimeLeftMs: new(protocol.Uint64(timeLeft.Milliseconds()))}, nil
}

// FindPayment returns the transaction that has paid the withdrawal with a hash, or zero if the node shows none.
func (c *Contracts) FindPayment(ctx context.Context, hash protocol.Hash) protocol.Hash {
	head, err := c.Client.GetHead(ctx)
	if isFinalized, _ := c.IsFinalized(ctx, hash); err != nil || !isFinalized {
		return protocol.Hash{}
	}
	_, payment := c.getFinalizedState(ctx, head, hash)
	return payment
}

// getFinalizedState reads the result of a finalization from its events, because the portal does not store it. IsPaid is
// nil if the node does not serve them within paymentSearchTimeout. payment is zero unless IsPaid is true.
func (c *Contracts) getFinalizedState(
	ctx context.Context, head *types.Header, hash protocol.Hash,
) (_ WithdrawalState, payment protocol.Hash) {
	ctx, cancel := context.WithTimeout(ctx, paymentSearchTimeout)
	defer cancel()
	log := c.findFinalizationLog(ctx, head, hash)
	if log == nil {
		return WithdrawalState{IsFinalized: true}, payment
	} else if isHeldEvent(log) {
		return WithdrawalState{IsFinalized: true, IsPaid: new(false), IsHeld: true}, payment
	}
	event, eventError := bindings.Portal.UnpackWithdrawalFinalizedEvent(log)
	hasFailed, messageError := c.hasFailedMessage(ctx, *log)
	if eventError != nil || messageError != nil {
		return WithdrawalState{IsFinalized: true}, payment
	}
	isPaid := event.Success && !hasFailed
	if isPaid {
		payment = log.TxHash
	}
	return WithdrawalState{IsFinalized: true, IsPaid: &isPaid, IsReplayable: hasFailed}, payment
}

// findFinalizationLog returns the newest event that finalizes or holds the withdrawal, or nil.
func (c *Contracts) findFinalizationLog(ctx context.Context, head *types.Header, hash protocol.Hash) *types.Log {
	findLog := func(logs iter.Seq2[types.Log, error]) *types.Log {
		for log, err := range logs {
			if err == nil && slices.Contains(log.Topics, hash) {
				return &log
			}
		}
		return nil
	}
	eventID := portalArtifact.ABI.Events[bindings.OptimismPortal2WithdrawalFinalizedEventName].ID
	query := ethereum.FilterQuery{
		Addresses: []protocol.Address{c.Portal.Address}, Topics: [][]protocol.Hash{{eventID}, {hash}},
	}
	// No event follows this one, so it can be searched in any order. The estimate's errors cost only time.
	likelyBlocks, _ := c.estimatePaymentBlocks(ctx, head, hash)
	if log := findLog(c.Client.searchLogsInRange(ctx, query, likelyBlocks)); log != nil {
		return log
	}
	// The hash has no fixed position in a hold's event, so the node cannot filter both events by it.
	hook, _ := Read(ctx, c.Portal, bindings.LockboxPortal.PackBridgeHook(), bindings.LockboxPortal.UnpackBridgeHook)
	if hook != (protocol.Address{}) {
		query.Topics = [][]protocol.Hash{{eventID, heldEventID}}
	}
	return findLog(c.Client.searchLogs(ctx, query))
}

// bisectFinalization returns a block from firstBlock on that shortly precedes the withdrawal's finalization or hold.
// If the node lacks old state, the result can be as low as firstBlock.
func (c *Contracts) bisectFinalization(
	ctx context.Context, head *types.Header, hash protocol.Hash, firstBlock uint64,
) uint64 {
	low, high := firstBlock, head.Number.Uint64()
	for high-low > blockSearchPrecision {
		middle := low + (high-low)/2
		switch isFinalized, err := c.AtBlock(new(big.Int).SetUint64(middle)).IsFinalized(ctx, hash); {
		case err != nil:
			return low
		case isFinalized:
			high = middle
		default:
			low = middle
		}
	}
	return low
}

// estimatePaymentBlocks returns the blocks that follow the withdrawal's finalization, or else the maturity of its first
// proof. The range is empty if that maturity is recent, because the full search begins at head anyway.
func (c *Contracts) estimatePaymentBlocks(
	ctx context.Context, head *types.Header, hash protocol.Hash,
) (indexRange, error) {
	submitter, err := Read(ctx, c.Portal,
		bindings.Portal.PackProofSubmitters(hash, new(big.Int)), bindings.Portal.UnpackProofSubmitters)
	if err != nil {
		return indexRange{}, err
	}
	proof, proofError := Read(ctx, c.Portal,
		bindings.Portal.PackProvenWithdrawals(hash, submitter), bindings.Portal.UnpackProvenWithdrawals)
	delay, delayError := c.GetWithdrawalDelay(ctx)
	if err := cmp.Or(proofError, delayError); err != nil {
		return indexRange{}, err
	}
	start, err := c.Client.findBlockBefore(ctx, head, proof.Timestamp+uint64(delay/time.Second))
	if err != nil || start+likelyPaymentBlockCount > head.Number.Uint64() {
		return indexRange{}, err
	}
	start = c.bisectFinalization(ctx, head, hash, start)
	return indexRange{start, min(start+likelyPaymentBlockCount, head.Number.Uint64()+1)}, nil
}

var heldEventID = bindings.LockboxPortal.GetABI().Events[bindings.ILockboxPortalWithdrawalHeldEventName].ID

func isHeldEvent(log *types.Log) bool { return len(log.Topics) > 0 && log.Topics[0] == heldEventID }

// hasFailedMessage reports whether the event before a finalization is a messenger's failure that nobody has repaired.
func (c *Contracts) hasFailedMessage(ctx context.Context, finalization types.Log) (bool, error) {
	eventID := messengerArtifact.ABI.Events[bindings.IMessengerFailedRelayedMessageEventName].ID
	logs, err := c.Client.FilterLogs(ctx,
		ethereum.FilterQuery{BlockHash: &finalization.BlockHash, Topics: [][]protocol.Hash{{eventID}}})
	for _, log := range logs {
		event := decodeFailedMessage(&log, &finalization)
		if event == nil {
			continue
		}
		isRepaired, err := Read(ctx, c.Client.BindContract(messengerArtifact, log.Address),
			bindings.Messenger.PackSuccessfulMessages(event.MessageHash), bindings.Messenger.UnpackSuccessfulMessages)
		return !isRepaired, err
	}
	return false, err
}

// decodeFailedMessage returns nil unless log is a messenger's failure that directly precedes finalization.
func decodeFailedMessage(log, finalization *types.Log) *bindings.IMessengerFailedRelayedMessage {
	if log.TxHash != finalization.TxHash || log.Index+1 != finalization.Index {
		return nil
	}
	event, _ := bindings.Messenger.UnpackFailedRelayedMessageEvent(log)
	return event
}

// findPaymentTime returns the first timestamp at which the portal accepts any proof of the withdrawal, or 0.
func (c *Contracts) findPaymentTime(ctx context.Context, hash protocol.Hash) (uint64, error) {
	count, err := Read(ctx, c.Portal, bindings.Portal.PackNumProofSubmitters(hash),
		bindings.Portal.UnpackNumProofSubmitters)
	if err != nil || count.Sign() == 0 {
		return 0, err
	}
	proofDelay, proofError := c.GetWithdrawalDelay(ctx)
	gameDelaySeconds, gameError := Read(ctx, c.Portal,
		bindings.Portal.PackDisputeGameFinalityDelaySeconds(), bindings.Portal.UnpackDisputeGameFinalityDelaySeconds)
	if err := cmp.Or(proofError, gameError); err != nil {
		return 0, err
	}
	var earliest uint64
	for index := range min(count.Int64(), maxProofCount) {
		submitter, err := Read(ctx, c.Portal,
			bindings.Portal.PackProofSubmitters(hash, big.NewInt(index)), bindings.Portal.UnpackProofSubmitters)
		if err != nil {
			return 0, err
		}
		times, err := c.getProofTimes(ctx, hash, submitter)
		if err != nil {
			return 0, err
		} else if times != nil {
			// The portal pays from the second after both delays.
			paymentTime := max(times.proof+uint64(proofDelay/time.Second), times.game+gameDelaySeconds.Uint64()) + 1
			earliest = min(cmp.Or(earliest, paymentTime), paymentTime)
		}
	}
	return earliest, nil
}

// IsFinalized reports whether the portal has finalized the withdrawal with a hash.
func (c *Contracts) IsFinalized(ctx context.Context, hash protocol.Hash) (bool, error) {
	return Read(ctx, c.Portal, bindings.Portal.PackFinalizedWithdrawals(hash),
		bindings.Portal.UnpackFinalizedWithdrawals)
}

// IsProven reports whether submitter has a proof of a withdrawal that the portal will finalize after its delay.
func (c *Contracts) IsProven(
	ctx context.Context, withdrawal *opstack.Withdrawal, submitter protocol.Address,
) (bool, error) {
	times, err := c.getProofTimes(ctx, withdrawal.Hash(), submitter)
	return times != nil, err
}

// proofTimes are the timestamps of a proof, and of the creation of its game, which is resolved from then on.
type proofTimes struct{ proof, game uint64 }

// getProofTimes returns nil if submitter has no proof, or the portal would refuse it.
func (c *Contracts) getProofTimes(
	ctx context.Context, hash protocol.Hash, submitter protocol.Address,
) (*proofTimes, error) {
	proof, err := Read(ctx, c.Portal,
		bindings.Portal.PackProvenWithdrawals(hash, submitter), bindings.Portal.UnpackProvenWithdrawals)
	if err != nil || proof.Timestamp == 0 {
		return nil, err
	}
	creationTime, err := c.checkGame(ctx, proof.DisputeGameProxy)
	if errors.Is(err, errVoidGame) {
		return nil, nil
	}
	// A reorganization can move a proof into the block of its game.
	if err != nil || proof.Timestamp <= creationTime {
		return nil, err
	}
	return &proofTimes{proof: proof.Timestamp, game: creationTime}, nil
}
