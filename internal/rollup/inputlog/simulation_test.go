package inputlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

var errUnreachable = errors.New("unreachable")

// simulation is a network of logs with random delays, on a simulated clock. It checks that no two nodes ever commit
// different inputs for a block.
type simulation struct {
	t     *testing.T
	names []string
	group sync.WaitGroup

	// mutex guards the remaining fields, and every disk.
	mutex     sync.Mutex
	random    *rand.Rand
	maxDelay  time.Duration
	sides     map[string]int
	processes map[string]*process
	disks     map[string]*disk
	committed map[protocol.Uint64][][]byte
	// syncDelays and executionDelays are by node name.
	syncDelays, executionDelays map[string]time.Duration
	// canCall, unless it is nil, reports whether one node can connect to another.
	canCall func(from, to string) bool
}

type process struct {
	log  *Log
	ctx  context.Context
	stop context.CancelFunc
	head atomic.Uint64
}

type content struct {
	record Record
	inputs []BlockInputs
}

// disk belongs to one process. The next process gets a new one with the synced content.
type disk struct {
	simulation      *simulation
	written, synced content
	isDetached      bool
	// stall blocks writes while a test holds it.
	stall sync.Mutex
}

func newSimulation(t *testing.T, seed uint64, size int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), maxDelay: 20 * time.Millisecond, sides: map[string]int{},
		processes: map[string]*process{}, disks: map[string]*disk{}, committed: map[protocol.Uint64][][]byte{},
		syncDelays: map[string]time.Duration{}, executionDelays: map[string]time.Duration{},
	}
	for index := range size {
		s.names = append(s.names, fmt.Sprint("node-", index))
	}
	for _, name := range s.names {
		s.startNode(name, s.newEmptyContent(name))
	}
	return s
}

func (s *simulation) newEmptyContent(name string) content {
	state := State{IsInitial: true}
	for _, member := range s.names {
		state.Members = append(state.Members, Member{Name: member, Address: member})
	}
	return content{record: Record{Name: name, Accepted: state}}
}

func (s *simulation) startNode(name string, stored content) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	started := new(process)
	started.ctx, started.stop = context.WithCancel(context.Background())
	s.disks[name] = &disk{simulation: s, written: stored, synced: stored}
	started.log = New(Options{
		Record: stored.record, Storage: s.disks[name], Network: endpoint{s, name}, Logger: slog.New(slog.DiscardHandler),
		GetHead:    func() opstack.BlockID { return opstack.BlockID{Number: started.head.Load()} },
		CheckBlock: func(opstack.BlockID) error { return nil },
		Produce: func(ctx context.Context, leader *Leader) {
			for service.Sleep(ctx, 200*time.Millisecond) {
				_ = leader.AppendBlocks(started.log.GetView().CommittedBlock + 2) // A failure ends ctx.
			}
		},
	})
	s.processes[name] = started
	s.group.Go(func() { _ = started.log.Run(started.ctx) })
	s.group.Go(func() { s.executeBlocks(name, started) })
}

func (s *simulation) executeBlocks(name string, p *process) {
	for p.ctx.Err() == nil {
		view := p.log.GetView()
		time.Sleep(s.getDelay(s.executionDelays, name))
		p.head.Store(uint64(view.CommittedBlock))
		select {
		case <-view.Changed:
		case <-p.ctx.Done():
		}
	}
}

func (s *simulation) getDelay(delays map[string]time.Duration, name string) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return delays[name]
}

func (s *simulation) setDelay(delays map[string]time.Duration, name string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delays[name] = delay
}

func (s *simulation) restrictCalls(canCall func(from, to string) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.canCall = canCall
}

func (s *simulation) isCallBlocked(from, to string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.canCall != nil && !s.canCall(from, to)
}

// crashNode returns what the node had synced.
func (s *simulation) crashNode(name string) content {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes[name].stop()
	s.disks[name].isDetached = true
	return s.disks[name].synced
}

func (s *simulation) close() {
	for _, name := range s.names {
		s.crashNode(name)
	}
	s.group.Wait()
}

func (s *simulation) getProcess(name string) *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[name]
}

func (s *simulation) drawIndex(count int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.IntN(count)
}

// setNetwork assigns each node to one of sideCount sides.
func (s *simulation) setNetwork(sideCount int, maxDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxDelay = maxDelay
	for _, name := range s.names {
		s.sides[name] = s.random.IntN(sideCount)
	}
}

// transmitMessage waits for a message's delay, and reports whether it arrives.
func (s *simulation) transmitMessage(from, to string) bool {
	s.mutex.Lock()
	delay := time.Duration(s.random.Int64N(int64(s.maxDelay)))
	isConnected := s.sides[from] == s.sides[to]
	s.mutex.Unlock()
	time.Sleep(delay)
	return isConnected
}

func (d *disk) Save(record Record, inputs []BlockInputs, mustSync bool) error {
	d.stall.Lock()
	defer d.stall.Unlock()
	s := d.simulation
	if mustSync {
		time.Sleep(s.getDelay(s.syncDelays, record.Name))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d.isDetached {
		return errUnreachable
	}
	transactions := map[protocol.Uint64][][]byte{}
	for _, block := range inputs {
		transactions[block.Block] = block.Transactions
	}
	for block := d.written.record.CommittedBlock + 1; block <= record.CommittedBlock; block++ {
		if expected, isCommitted := s.committed[block]; isCommitted {
			assert.Equal(s.t, expected, transactions[block], "block %d at %s", block, record.Name)
		}
		s.committed[block] = transactions[block]
	}
	d.written = content{record: record, inputs: slices.Concat(d.written.inputs, inputs)}
	if mustSync {
		d.synced = d.written
	}
	return nil
}

func (d *disk) ReadInputs(afterBlock, lastBlock protocol.Uint64) (Page, error) {
	d.simulation.mutex.Lock()
	defer d.simulation.mutex.Unlock()
	page := Page{LastBlock: min(lastBlock, afterBlock+100)}
	for _, inputs := range d.written.inputs {
		if inputs.Block > afterBlock && inputs.Block <= page.LastBlock {
			page.Inputs = append(page.Inputs, inputs)
		}
	}
	return page, nil
}

type endpoint struct {
	simulation *simulation
	name       string
}

// callNode delivers a request even after its sender has given up or crashed.
func callNode[T any](ctx context.Context, from endpoint, to Member, handle func(*process) (T, error)) (T, error) {
	s := from.simulation
	var zero T
	if ctx.Err() != nil {
		return zero, ctx.Err()
	}
	if s.isCallBlocked(from.name, to.Name) {
		return zero, errUnreachable
	}
	results := make(chan T, 1)
	s.group.Go(func() {
		defer close(results)
		if !s.transmitMessage(from.name, to.Name) || s.getProcess(to.Name).ctx.Err() != nil {
			return
		}
		if result, err := handle(s.getProcess(to.Name)); err == nil && s.transmitMessage(to.Name, from.name) {
			results <- result
		}
	})
	select {
	case result, isDelivered := <-results:
		if isDelivered {
			return result, nil
		}
	case <-ctx.Done():
	}
	return zero, errUnreachable
}

func (e endpoint) Exchange(ctx context.Context, peer Member, request Request) (Status, error) {
	return callNode(ctx, e, peer, func(p *process) (Status, error) { return p.log.HandleExchange(p.ctx, request) })
}

func (e endpoint) FetchInputs(ctx context.Context, peer Member, afterBlock protocol.Uint64) (Page, error) {
	return callNode(ctx, e, peer, func(p *process) (Page, error) { return p.log.HandleFetch(afterBlock) })
}

func (e endpoint) Submit(ctx context.Context, peer Member, transaction []byte) (protocol.Uint64, error) {
	return callNode(ctx, e, peer, func(p *process) (protocol.Uint64, error) {
		return p.log.HandleSubmit(p.ctx, transaction)
	})
}
