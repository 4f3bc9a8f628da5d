package group

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/atomicfile"
	"arbiter/internal/rollup/group/grouppb"
	"arbiter/protocol"
)

// seedName is the file in data_dir with a grouppb.Seed. It is ignored and deleted once the node has a log.
const seedName = "seed"

// SaveSeed durably stores what a node without a log knows of the chain.
func SaveSeed(dataDir string, seed *grouppb.Seed) error {
	encoded, err := proto.Marshal(seed)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dataDir, seedName), encoded, 0o600)
}

// loadSeed returns the seed of a node without a log. Without the file, that is its executed blocks alone.
func (l *Log) loadSeed() (*grouppb.Seed, error) {
	encoded, err := os.ReadFile(filepath.Join(l.options.DataDir, seedName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	seed := new(grouppb.Seed)
	if err := proto.Unmarshal(encoded, seed); err != nil {
		return nil, fmt.Errorf("decode the file %q in data_dir: %w", seedName, err)
	}
	return seed, l.adaptSeed(seed)
}

// adaptSeed applies the node's configuration and executed blocks to a seed that another configuration may have left.
func (l *Log) adaptSeed(seed *grouppb.Seed) error {
	isSameChain := bytes.Equal(seed.GetChainHash(), l.options.ChainHash[:])
	isOwn := isSameChain && seed.GetName() == l.name
	seed.Shared = seed.GetShared() && isSameChain
	seed.Intact = seed.GetIntact() && isOwn
	if seed.GetShared() && l.name == loneName {
		return fmt.Errorf("%w: data_dir belongs to %s of a group of nodes, and [replication] is missing",
			ErrChainMismatch, seed.GetName())
	}
	if !seed.GetShared() && !isOwn {
		seed.Members = l.options.Peers
		seed.ChainHash = nil
	}
	seed.Name = l.name
	seed.CommittedBlock = max(seed.GetCommittedBlock(), l.options.Chain.GetHead().Number)
	seed.LastBlock = max(seed.GetLastBlock(), seed.GetCommittedBlock())
	return nil
}

func hasLog(directory *storage.Directory) bool {
	return !errors.Is(directory.Verify(), storage.ErrEmpty)
}

// HasLogOfChain reports whether dataDir, which no Log may have open, has an input log for chainHash.
func HasLogOfChain(fs vfs.FS, dataDir string, chainHash protocol.Hash) bool {
	path := filepath.Join(dataDir, logDirectoryName)
	if _, err := fs.Stat(path); err != nil {
		return false // OpenDirectory would create it.
	}
	directory, err := storage.OpenDirectory(fs, path)
	if err != nil {
		return false
	}
	defer directory.Close()
	return directory.Manifest().GenesisHash == chainHash
}

// discardUnusableLog replaces a log with a seed if the host could neither run it nor recover it from a majority: it
// belongs to another deployment or name, or is an untrusted copy in which no other node votes.
func (l *Log) discardUnusableLog() (err error) {
	directory, err := storage.OpenDirectory(l.options.FS, l.getLogPath())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if !hasLog(directory) {
		_, err := l.loadSeed()
		return err
	}
	manifest := directory.Manifest()
	isOwn := manifest.Name == l.name && manifest.GenesisHash == l.options.ChainHash
	seed, isReadable := l.extractSeed(directory)
	if isOwn && (seed.GetShared() || (isReadable && directory.Verify() == nil)) {
		return nil
	}
	if err := l.adaptSeed(proto.CloneOf(seed)); err != nil {
		return err
	}
	return l.replaceLog(directory, seed)
}

// discardLog replaces the running log with a seed, which counts toward no majority.
func (l *Log) discardLog(ctx context.Context) error {
	l.seedMutex.Lock()
	defer l.seedMutex.Unlock()
	return l.host.Rebuild(ctx, func(directory *storage.Directory) error {
		if !hasLog(directory) {
			return nil
		}
		l.isCreator.Store(false)
		seed, _ := l.extractSeed(directory)
		return l.replaceLog(directory, seed)
	})
}

func (l *Log) replaceLog(directory *storage.Directory, seed *grouppb.Seed) error {
	l.options.Logger.Warn("leaving the input log, and keeping its blocks", "block", seed.GetLastBlock())
	if err := SaveSeed(l.options.DataDir, seed); err != nil {
		return err
	}
	return directory.Clear()
}

// extractSeed returns as much of a closed log as can be read.
func (l *Log) extractSeed(directory *storage.Directory) (seed *grouppb.Seed, isReadable bool) {
	manifest := directory.Manifest()
	seed = &grouppb.Seed{
		Name: cmp.Or(manifest.Name, l.name), ChainHash: cmp.Or(manifest.GenesisHash, l.options.ChainHash).Bytes(),
		Members: l.options.Peers, Shared: len(l.options.Peers) > 1,
	}
	store, err := directory.OpenStore()
	if err == nil {
		executedBlock := l.options.Chain.GetHead().Number
		commitIndex := store.Log.HardState().Commit
		err = store.View(func(state *storage.State) { readSeed(seed, state, store.Log, executedBlock, commitIndex) })
		err = errors.Join(err, store.Close())
	}
	if err != nil {
		l.options.Logger.Warn("the input log is unreadable", "error", err)
	}
	return seed, err == nil
}

// readSeed adds the state and every later entry to seed. A lost node may have committed the last ones.
func readSeed(seed *grouppb.Seed, state *storage.State, log *raftlog.Log, executedBlock, commitIndex uint64) {
	lastBlock := readHead(state).GetLastBlock()
	seed.Inputs = slices.Collect(scanInputs(state, executedBlock, lastBlock))
	seed.LastBlock = lastBlock // It follows the inputs, so that a failed read leaves no blocks without theirs.
	seed.CommittedBlock = lastBlock
	lastIndex, _ := log.LastIndex()
	lastTerm, _ := log.Term(lastIndex)
	seed.Position = fmt.Sprintf("%020d %020d", lastTerm, lastIndex)
	entries, err := log.Entries(state.Position().Index+1, lastIndex+1, math.MaxUint64)
	storage.Abort(err)
	members, err := consensus.ReplayMemberChanges(state.Cluster(), entries)
	storage.Abort(err)
	seed.Members = getMemberAddresses(members)
	seed.Shared = len(seed.GetMembers()) > 1 || seed.GetMembers()[seed.GetName()] == ""
	for _, entry := range entries {
		if consensus.HasCommands(entry) {
			extendSeed(seed, entry.GetData())
		}
		if entry.GetIndex() <= commitIndex {
			seed.CommittedBlock = seed.GetLastBlock()
		}
	}
}

func extendSeed(seed *grouppb.Seed, entryData []byte) {
	batches, err := decodeBatches(entryData)
	storage.Abort(err)
	for _, batch := range batches {
		if extendsLog(batch, seed.GetLastBlock()) {
			seed.Inputs = append(seed.Inputs, batch.GetInputs()...)
			seed.LastBlock = batch.GetLastBlock()
		}
	}
}

// createLog starts a log from the node's seed, with this node as its only voter and the other members as learners.
// members replaces those of the seed, unless it is nil.
func (l *Log) createLog(ctx context.Context, members map[string]string) error {
	l.seedMutex.Lock()
	defer l.seedMutex.Unlock()
	return l.host.Rebuild(ctx, func(directory *storage.Directory) error {
		if hasLog(directory) {
			return nil
		}
		seed, err := l.loadSeed()
		if err != nil {
			return err
		}
		if members != nil {
			seed.Members = members
		}
		snapshot, err := l.newFirstSnapshot(seed)
		if err != nil {
			return err
		}
		l.options.Logger.Info("creating the input log", "block", seed.GetLastBlock(), "members", len(seed.GetMembers()))
		l.isCreator.Store(true)
		setName := func(manifest *storage.Manifest) { manifest.Name = l.name }
		return directory.Install(snapshot, raftlog.HardState{Term: snapshot.Position.Term}, setName)
	})
}

func (l *Log) newFirstSnapshot(seed *grouppb.Seed) (storage.Snapshot, error) {
	members := []membership.Member{{Name: l.name, Address: l.options.Peers[l.name]}}
	for name, address := range seed.GetMembers() {
		if name != l.name {
			members = append(members, membership.Member{Name: name, Address: address, IsLearner: true})
		}
	}
	var clusterID protocol.Hash
	_, _ = rand.Read(clusterID[:]) // It never fails.
	record, err := membership.NewUnsigned(clusterID, members)
	if err != nil {
		return storage.Snapshot{}, err
	}
	cluster, err := record.Encode()
	return storage.Snapshot{
		GenesisHash: l.options.ChainHash, Position: storage.Position{Index: 1, Term: 1, StateHash: clusterID},
		Cluster: cluster, Pairs: l.scanSeed(seed),
	}, err
}

// scanSeed yields the replicated state in key order: the executed blocks, those of the seed, and the head.
func (l *Log) scanSeed(seed *grouppb.Seed) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		head := l.newBatch(0, seed.GetLastBlock())
		isOpen := true
		yieldInputs := func(inputs *grouppb.BlockInputs) bool {
			isOpen = isOpen && yield(makeInputsKey(inputs.GetBlock()), encodeValue(inputs))
			return isOpen
		}
		storage.Abort(l.options.Chain.ScanInputs(head.GetExecutedBlock(), yieldInputs))
		// A migrated seed concatenates several lists. The last occurrence of a block counts.
		unexecuted := map[uint64]*grouppb.BlockInputs{}
		for _, inputs := range seed.GetInputs() {
			if inputs.GetBlock() > head.GetExecutedBlock() {
				unexecuted[inputs.GetBlock()] = inputs
			}
		}
		for _, block := range slices.Sorted(maps.Keys(unexecuted)) {
			yieldInputs(unexecuted[block])
		}
		if isOpen {
			yield([]byte{prefixHead}, encodeValue(head))
		}
	}
}
