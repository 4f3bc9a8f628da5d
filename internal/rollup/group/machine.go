package group

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// maxPageSize ends a page of inputs, in stored bytes.
const maxPageSize = 1 << 20

// The keys of the replicated state. Nothing is ever deleted, so a Raft snapshot has the inputs of the whole chain.
const (
	prefixInputs = 'e' // block number: its grouppb.BlockInputs
	prefixHead   = 'h' // the last grouppb.Batch, without its inputs
)

// ErrUnavailable means that the log cannot be read at present.
var ErrUnavailable = errors.New("the input log is unavailable")

func makeInputsKey(block uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixInputs}, block)
}

// encodeValue must run under storage.Catch. Its result enters the state hash.
func encodeValue(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	storage.Abort(err)
	return encoded
}

// machine implements consensus.Machine.
type machine struct {
	state *storage.State
	head  *grouppb.Batch
}

func openMachine(state *storage.State, _ *membership.Record) (consensus.Machine, error) {
	return &machine{state: state, head: readHead(state)}, nil
}

func readHead(state *storage.State) *grouppb.Batch {
	head := new(grouppb.Batch)
	storage.Abort(proto.Unmarshal(state.Get([]byte{prefixHead}), head))
	return head
}

// scanInputs yields the inputs of the blocks after afterBlock, up to lastBlock.
func scanInputs(state *storage.State, afterBlock, lastBlock uint64) iter.Seq[*grouppb.BlockInputs] {
	return func(yield func(*grouppb.BlockInputs) bool) {
		for _, value := range state.Scan(makeInputsKey(afterBlock+1), makeInputsKey(max(afterBlock, lastBlock)+1)) {
			inputs := new(grouppb.BlockInputs)
			storage.Abort(proto.Unmarshal(value, inputs))
			if !yield(inputs) {
				return
			}
		}
	}
}

// extendsLog reports whether batch starts at lastBlock, and has inputs only for its own blocks, in ascending order.
func extendsLog(batch *grouppb.Batch, lastBlock uint64) bool {
	previousBlock := lastBlock
	for _, inputs := range batch.GetInputs() {
		if inputs.GetBlock() <= previousBlock {
			return false
		}
		previousBlock = inputs.GetBlock()
	}
	return batch.GetBaseBlock() == lastBlock && batch.GetLastBlock() >= previousBlock
}

// ApplyEntry returns whether each batch took effect. One that does not extend the log has none, so an outdated or
// faulty sequencer can neither replace a block nor leave a gap.
func (m *machine) ApplyEntry(data []byte) (any, error) {
	batches, err := decodeBatches(data)
	if err != nil {
		return nil, err
	}
	isApplied := make([]bool, len(batches))
	for index, batch := range batches {
		if !extendsLog(batch, m.head.GetLastBlock()) {
			continue
		}
		for _, inputs := range batch.GetInputs() {
			m.state.Set(makeInputsKey(inputs.GetBlock()), encodeValue(inputs))
		}
		batch.Inputs = nil
		m.state.Set([]byte{prefixHead}, encodeValue(batch))
		m.head = batch
		isApplied[index] = true
	}
	return isApplied, nil
}

func (*machine) ApplyMemberChange(_, _ *membership.Record, _ membership.Change) error { return nil }

func (m *machine) SummarizeState() consensus.Summary {
	view := View{CommittedBlock: protocol.Uint64(m.head.GetLastBlock())}
	view.SequencerHead.Number = m.head.GetExecutedBlock()
	view.SequencerHead.Hash.SetBytes(m.head.GetExecutedHash())
	return consensus.Summary{Details: view}
}

func (*machine) PreviewEntries([]*raftpb.Entry, *consensus.AppliedState) bool { return false }

// batchCommand implements consensus.Command.
type batchCommand struct {
	encoded []byte
	result  chan error
}

func (c *batchCommand) GetSize() int { return 4 + len(c.encoded) }

func (c *batchCommand) Encode(encoder *codec.Codec) { encoder.Elements(&c.encoded, 1) }

func (c *batchCommand) Complete(result any, index int, err error) {
	if err == nil && !result.([]bool)[index] {
		err = errNotSequencer
	}
	c.result <- err
}

func decodeBatches(data []byte) (batches []*grouppb.Batch, err error) {
	decoder := codec.NewDecoder(data)
	new(consensus.EntryHeader).VisitFields(&decoder)
	codec.Length(&decoder, &batches, 4)
	for index := range batches {
		var encoded []byte
		decoder.Elements(&encoded, 1)
		batches[index] = new(grouppb.Batch)
		if err := proto.Unmarshal(encoded, batches[index]); err != nil {
			return nil, err
		}
	}
	return batches, decoder.Finish()
}

// Page is the committed inputs of a range of blocks that ends at LastBlock. Blocks without transactions are omitted.
type Page struct {
	Inputs    []*grouppb.BlockInputs
	LastBlock protocol.Uint64
}

// ReadInputs returns a page of bounded size that starts after afterBlock and ends at or before lastBlock.
// Every error wraps ErrUnavailable, because the host repairs its own directory.
func (l *Log) ReadInputs(afterBlock, lastBlock protocol.Uint64) (Page, error) {
	current, err := l.host.GetIncarnation()
	if err != nil || current.GetState().Details.(View).CommittedBlock < lastBlock {
		return Page{}, ErrUnavailable
	}
	page := Page{LastBlock: lastBlock}
	err = current.GetStore().View(func(state *storage.State) {
		size := 0
		for inputs := range scanInputs(state, uint64(afterBlock), uint64(lastBlock)) {
			page.Inputs = append(page.Inputs, inputs)
			size += proto.Size(inputs)
			if size > maxPageSize {
				page.LastBlock = protocol.Uint64(inputs.GetBlock())
				return
			}
		}
	})
	if err != nil {
		return Page{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return page, nil
}
