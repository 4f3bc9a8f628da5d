package bridge

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

const (
	maxBodyBytes   = 1 << 20
	maxBatchLength = 100
	httpTimeout    = 30 * time.Second
)

// rpcService holds the methods of the bridge_ namespace.
type rpcService struct {
	settings    Config
	genesisHash protocol.Hash
	store       *store
	logger      *slog.Logger
}

func newHandler(methods *rpcService) (http.Handler, error) {
	server := rpc.NewServer()
	server.SetHTTPBodyLimit(maxBodyBytes)
	server.SetBatchLimits(maxBatchLength, maxBodyBytes)
	return server, server.RegisterName("bridge", methods)
}

// GetStatus implements bridge_getStatus.
func (r *rpcService) GetStatus() Status {
	return Status{
		GenesisHash: r.genesisHash,
		Signers:     r.settings.Signers,
		HoldMs:      roundUpToMilliseconds(time.Duration(r.settings.Hold)),
		Totals:      r.store.getTotals(),
	}
}

// GetRoot implements bridge_getRoot.
func (r *rpcService) GetRoot(epoch protocol.Uint64) (*HeldRoot, error) {
	root, err := readValue[acceptedRoot](r.store, tableRoots.makeNumberKey(epoch))
	if root == nil || err != nil {
		return nil, err
	}
	return &HeldRoot{Root: root.Root, HoldLeftMs: roundUpToMilliseconds(root.computeHoldLeft(time.Duration(r.settings.Hold)))}, nil
}

// GetRelease implements bridge_getRelease.
func (r *rpcService) GetRelease(withdrawalHash protocol.Hash) (*Release, error) {
	return readValue[Release](r.store, tableReleases.makeKey(withdrawalHash[:]...))
}

// GetBalance implements bridge_getBalance.
func (r *rpcService) GetBalance(address protocol.Address) (protocol.Amount, error) {
	balance, err := readValue[protocol.Amount](r.store, tableBalances.makeKey(address[:]...))
	if balance == nil || err != nil {
		return protocol.Amount{}, err
	}
	return *balance, nil
}

func roundUpToMilliseconds(duration time.Duration) protocol.Uint64 {
	return protocol.Uint64((duration + time.Millisecond - 1).Milliseconds())
}
