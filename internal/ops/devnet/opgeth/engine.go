package opgeth

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// blockTime is the difference between consecutive timestamps, whatever the pace of the blocks.
const blockTime = 2

// engineClient calls the Engine API of one op-geth. All parent beacon block roots are zero.
type engineClient struct {
	*ethclient.Client
	gasLimit hexutil.Uint64
}

// buildPayload returns a child of parent that starts with transactions. If poolDuration is positive, the node adds its
// pending transactions for that long.
func (e engineClient) buildPayload(
	ctx context.Context, parent *types.Header, transactions []hexutil.Bytes, poolDuration time.Duration,
) (json.RawMessage, error) {
	var randomness protocol.Hash
	rand.Read(randomness[:]) // Equal attributes would return the payload of an earlier attempt.
	id, err := e.updateForkchoice(ctx, engine.ForkchoiceStateV1{HeadBlockHash: parent.Hash()}, map[string]any{
		"timestamp": hexutil.Uint64(parent.Time + blockTime), "prevRandao": randomness,
		"suggestedFeeRecipient": protocol.Address{}, "withdrawals": []any{}, "parentBeaconBlockRoot": protocol.Hash{},
		"transactions": transactions, "noTxPool": poolDuration <= 0, "gasLimit": e.gasLimit,
		"eip1559Params": "0x" + feeParameters, "minBaseFee": 0,
	})
	if err != nil {
		return nil, err
	}
	service.Sleep(ctx, poolDuration)
	var envelope struct{ ExecutionPayload json.RawMessage }
	err = e.Client.Client().CallContext(ctx, &envelope, "engine_getPayloadV4", id)
	return envelope.ExecutionPayload, err
}

// importPayload executes a block, makes it the head, and returns its header.
func (e engineClient) importPayload(ctx context.Context, payload json.RawMessage) (*types.Header, error) {
	var status engine.PayloadStatusV1
	err := e.Client.Client().CallContext(ctx, &status, "engine_newPayloadV4",
		payload, []any{}, protocol.Hash{}, []any{})
	if err == nil {
		err = checkStatus(status)
	}
	if err != nil {
		return nil, fmt.Errorf("engine_newPayloadV4: %w", err)
	}
	_, err = e.updateForkchoice(ctx, engine.ForkchoiceStateV1{HeadBlockHash: *status.LatestValidHash}, nil)
	if err != nil {
		return nil, err
	}
	return e.HeaderByHash(ctx, *status.LatestValidHash)
}

func (e engineClient) updateForkchoice(
	ctx context.Context, state engine.ForkchoiceStateV1, attributes map[string]any,
) (*engine.PayloadID, error) {
	var response engine.ForkChoiceResponse
	err := e.Client.Client().CallContext(ctx, &response, "engine_forkchoiceUpdatedV3", state, attributes)
	if err == nil {
		err = checkStatus(response.PayloadStatus)
	}
	if err != nil {
		return nil, fmt.Errorf("engine_forkchoiceUpdatedV3: %w", err)
	}
	return response.PayloadID, nil
}

func checkStatus(status engine.PayloadStatusV1) error {
	switch {
	case status.Status == engine.VALID:
		return nil
	case status.ValidationError != nil:
		return fmt.Errorf("the status is %s: %s", status.Status, *status.ValidationError)
	}
	return fmt.Errorf("the status is %s, expected %s", status.Status, engine.VALID)
}
