package rollupproxy

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	epochsMethod = "rollup_getEpochs"
	outputMethod = "optimism_outputAtBlock"
	statusMethod = "optimism_syncStatus"
	proofMethod  = "eth_getProof"
)

var errPruned = &callError{Code: -32000, Message: "missing trie node"}

type call struct {
	ID     json.RawMessage   `json:"id"`
	Method string            `json:"method"`
	Params []json.RawMessage `json:"params"`
}

// getNumber returns a parameter, and whether it is a quantity.
func (c *call) getNumber(index int) (number protocol.Uint64, isNumber bool) {
	isNumber = index < len(c.Params) && json.Unmarshal(c.Params[index], &number) == nil
	return number, isNumber
}

type response struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  any             `json:"result,omitempty"`
	Error   *callError      `json:"error,omitempty"`
}

// callError implements rpc.Error.
type callError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *callError) Error() string { return e.Message }

func (e *callError) ErrorCode() int { return e.Code }

// answerCall returns an error if the node did not answer.
func (p *Proxy) answerCall(ctx context.Context, faults *Faults, c call) (response, error) {
	result, err := p.computeResult(ctx, faults, c)
	if rpcError, ok := errors.AsType[rpc.Error](err); ok {
		failure := &callError{Code: rpcError.ErrorCode(), Message: rpcError.Error()}
		return response{Version: "2.0", ID: c.ID, Error: failure}, nil
	}
	return response{Version: "2.0", ID: c.ID, Result: result}, err
}

func (p *Proxy) computeResult(ctx context.Context, faults *Faults, c call) (any, error) {
	switch c.Method {
	case outputMethod:
		p.delayOutput(ctx, faults)
		block, _ := c.getNumber(0)
		output, err := p.relayOutput(ctx, faults, block)
		if err == nil {
			p.outputCount.Add(1)
		}
		return output, err
	case statusMethod:
		if faults.ForkBlock == 0 {
			break
		}
		var status opstack.SyncStatus
		err := p.forwardCall(ctx, c, &status)
		faults.limitFinalizedHead(&status)
		return status, err
	case epochsMethod:
		return p.getEpochs(ctx, faults, c)
	case proofMethod:
		if block, isNumber := c.getNumber(2); isNumber && block < faults.FirstRetainedBlock {
			return nil, errPruned
		}
	}
	var result json.RawMessage
	err := p.forwardCall(ctx, c, &result)
	return result, err
}

func (p *Proxy) forwardCall(ctx context.Context, c call, result any) error {
	arguments := make([]any, len(c.Params))
	for index, parameter := range c.Params {
		arguments[index] = parameter
	}
	return p.upstream.CallContext(ctx, result, c.Method, arguments...)
}

func (p *Proxy) delayOutput(ctx context.Context, faults *Faults) {
	if faults.IsSerial {
		p.serialMutex.Lock()
		defer p.serialMutex.Unlock()
	}
	service.Sleep(ctx, faults.OutputDelay)
}

func (f *Faults) isForked(block protocol.Uint64) bool { return f.ForkBlock > 0 && block >= f.ForkBlock }

func (f *Faults) limitFinalizedHead(status *opstack.SyncStatus) {
	if !f.FinalizesFork && f.isForked(protocol.Uint64(status.FinalizedL2.Number)) {
		status.FinalizedL2 = opstack.L2BlockRef{}
		status.FinalizedL2.Number = uint64(f.ForkBlock - 1)
	}
}

// relayOutput is getOutput, but does not decode an output that no fault changes.
func (p *Proxy) relayOutput(ctx context.Context, faults *Faults, block protocol.Uint64) (any, error) {
	if faults.ForkBlock > 0 || block < faults.FirstRetainedBlock {
		return p.getOutput(ctx, faults, block)
	}
	var output json.RawMessage
	err := p.upstream.CallContext(ctx, &output, outputMethod, block)
	return output, err
}

func (p *Proxy) getOutput(ctx context.Context, faults *Faults, block protocol.Uint64) (*opstack.Output, error) {
	if block < faults.FirstRetainedBlock {
		return nil, errPruned
	}
	output := &opstack.Output{SyncStatus: new(opstack.SyncStatus)}
	if err := p.upstream.CallContext(ctx, output, outputMethod, block); err != nil {
		return nil, err
	}
	faults.limitFinalizedHead(output.SyncStatus)
	if faults.isForked(block) {
		output.BlockRef.Hash = crypto.Keccak256Hash(output.BlockRef.Hash[:])
		output.OutputRoot = output.GetProof().Hash()
	}
	return output, nil
}

func (p *Proxy) getEpochs(ctx context.Context, faults *Faults, c call) ([]opstack.Epoch, error) {
	if faults.HidesEpochs {
		return nil, &callError{Code: -32601, Message: "the method " + epochsMethod + " does not exist"}
	}
	epochs := []opstack.Epoch{}
	if err := p.forwardCall(ctx, c, &epochs); err != nil {
		return nil, err
	}
	if len(epochs) > 0 && p.genesis.SegmentEndBlock(epochs[0].Epoch, 0) < faults.FirstRetainedBlock {
		return nil, errPruned
	}
	for index := range epochs {
		if err := p.applyFork(ctx, faults, &epochs[index]); err != nil {
			return nil, err
		}
	}
	return epochs, nil
}

// changesInputs is true only for the epoch that contains ForkBlock, as it is for one extra transaction.
func (f *Faults) changesInputs(genesis *protocol.Genesis, epoch protocol.Uint64) bool {
	return !f.KeepsInputs && genesis.EpochOfBlock(f.ForkBlock) == epoch
}

func (p *Proxy) applyFork(ctx context.Context, faults *Faults, epoch *opstack.Epoch) error {
	if faults.changesInputs(p.genesis, epoch.Epoch) {
		epoch.InputsRoot = crypto.Keccak256Hash(epoch.InputsRoot[:])
	}
	for segment := range protocol.Uint64(p.genesis.SegmentCount()) {
		block := p.genesis.SegmentEndBlock(epoch.Epoch, segment)
		if !faults.isForked(block) {
			continue
		}
		output, err := p.getOutput(ctx, faults, block)
		if err != nil {
			return err
		}
		copy(epoch.Checkpoints[segment*common.HashLength:], output.OutputRoot[:])
	}
	return nil
}
