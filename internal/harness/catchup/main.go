// Command catchup has the parts of scripts/catch-up.sh that need the arbiter's packages.
package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

const (
	// The tournament has no tables with these numbers, which follow all of its own.
	listTable  = 0xf0
	indexTable = 0xf1
	itemSize   = 950

	writeInterval        = 5 * time.Millisecond
	concurrentWriteCount = 256
)

func main() {
	cliutil.Main(&cli.Command{Name: "catchup", Commands: []*cli.Command{
		{
			Name: "fill", Usage: "add items of 1 KB to a stopped replica's state", ArgsUsage: "DATA_DIR",
			Action: fillState,
			Flags: []cli.Flag{
				&cli.Uint64Flag{Name: "items", Usage: "the number of items that the replica has"},
				&cli.Uint64Flag{Name: "all-items", Usage: "the number of items that a current replica has"},
			},
		},
		{
			Name: "write", Usage: "submit 200 deposits a second until a signal, and print their latencies",
			ArgsUsage: "DEPLOYMENT URL", Action: measureWrites,
			Flags: []cli.Flag{
				&cli.IntFlag{Name: "count", Usage: "submit this many deposits as fast as possible instead"},
			},
		},
	}})
}

// fillState stores each item like a release: in a numbered list, and in an index by its hash. The state's log index
// grows with the number of items.
func fillState(_ context.Context, command *cli.Command) error {
	directory, err := storage.OpenDirectory(vfs.Default, command.Args().First())
	if err != nil {
		return err
	}
	defer directory.Close()
	itemCount := command.Uint64("items")
	snapshot, ownPairs, err := readState(directory)
	if err != nil {
		return err
	}
	snapshot.Position.Index += itemCount
	snapshot.Position.Term++
	snapshot.Pairs = func(yield func(key, value []byte) bool) {
		for _, pair := range ownPairs {
			yield(pair[0], pair[1])
		}
		yieldItems(itemCount, command.Uint64("all-items"), yield)
	}
	return directory.Install(snapshot, raftlog.HardState{Term: snapshot.Position.Term}, func(*storage.Manifest) {})
}

func readState(directory *storage.Directory) (snapshot storage.Snapshot, pairs [][2][]byte, err error) {
	store, err := directory.OpenStore()
	if err != nil {
		return snapshot, nil, err
	}
	err = store.View(func(state *storage.State) {
		snapshot.GenesisHash, snapshot.Position = directory.Manifest().GenesisHash, state.Position()
		snapshot.Cluster = state.Cluster()
		for key, value := range state.Scan(nil, nil) {
			pairs = append(pairs, [2][]byte{slices.Clone(key), slices.Clone(value)})
		}
	})
	return snapshot, pairs, errors.Join(err, store.Close())
}

// yieldItems yields the first itemCount of allItemCount items. The others' keys are spread evenly over the index.
func yieldItems(itemCount, allItemCount uint64, yield func(key, value []byte) bool) {
	contents, item := rand.NewChaCha8([32]byte{}), make([]byte, itemSize)
	for number := range itemCount {
		_, _ = contents.Read(item) // It never fails.
		yield(binary.BigEndian.AppendUint64([]byte{listTable}, number), item)
	}
	for rank, number := range rand.New(rand.NewPCG(0, 0)).Perm(int(allItemCount)) {
		if uint64(number) < itemCount {
			var hash protocol.Hash
			binary.BigEndian.PutUint64(hash[:], uint64(rank)<<32)
			binary.BigEndian.PutUint64(hash[8:], rand.NewPCG(uint64(number), 0).Uint64())
			yield(append([]byte{indexTable}, hash[:]...), binary.BigEndian.AppendUint64(nil, uint64(number)))
		}
	}
}

func measureWrites(ctx context.Context, command *cli.Command) error {
	loaded, err := deployment.Load(command.Args().Get(0))
	if err != nil {
		return err
	}
	custodian, err := loaded.GetAdminKey(deployment.CustodianKey).Load()
	if err != nil {
		return err
	}
	network := loaded.GetNetwork()
	network.ArbiterURLs, network.ArbiterCA = []string{command.Args().Get(1)}, loaded.GetEndpoints().ArbiterCA
	arbiter, err := connect.NewNetworkClient(network, custodian)
	if err != nil {
		return err
	}
	defer arbiter.Close()
	if err := arbiter.Connect(ctx); err != nil {
		return err
	}
	submitDeposit := func() error {
		deposit := protocol.Deposit{Account: custodian.Address(), Amount: protocol.NewAmount(1)}
		binary.BigEndian.PutUint64(deposit.DepositID[:], rand.Uint64())
		_, err := arbiter.SignAndSubmit(context.WithoutCancel(ctx), custodian, &protocol.Submission{Deposit: &deposit})
		return err
	}
	if count := command.Int("count"); count > 0 {
		var group errgroup.Group
		group.SetLimit(concurrentWriteCount)
		for range count {
			group.Go(submitDeposit)
		}
		return group.Wait()
	}
	var writes sync.WaitGroup
	var mutex sync.Mutex
	var latenciesMs []float64
	for ticks := time.Tick(writeInterval); ctx.Err() == nil; <-ticks {
		writes.Go(func() {
			start := time.Now()
			writeErr := submitDeposit()
			mutex.Lock()
			defer mutex.Unlock()
			latenciesMs = append(latenciesMs, float64(time.Since(start).Microseconds())/1000)
			err = errors.Join(err, writeErr)
		})
	}
	writes.Wait()
	slices.Sort(latenciesMs)
	count := len(latenciesMs)
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(map[string]any{
		"count": count, "p50Ms": latenciesMs[count/2], "p99Ms": latenciesMs[count*99/100],
		"maxMs": latenciesMs[count-1],
	}))
}
