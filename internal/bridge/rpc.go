package bridge

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/wire/jsonrpc"
	"arbiter/protocol"
)

const (
	maxBodyBytes   = 1 << 20
	maxBatchLength = 100
	httpTimeout    = 30 * time.Second
)

// rpcService holds the methods of the bridge_ namespace.
type rpcService struct {
	settings Config
	genesis  protocol.Genesis
	store    *store
	logger   *slog.Logger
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
		Genesis: r.genesis,
		Signers: r.settings.Signers,
		HoldMs:  roundUpToMilliseconds(time.Duration(r.settings.Hold)),
		Totals:  r.store.getTotals(),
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

// ClaimWithdrawal implements bridge_claimWithdrawal.
func (r *rpcService) ClaimWithdrawal(claim WithdrawalClaim) (*Release, error) {
	release, err := r.store.releaseWithdrawal(claim, time.Duration(r.settings.Hold))
	if err != nil {
		return nil, rpcError{jsonrpc.ConvertError(err)}
	}
	r.logger.Info("released a withdrawal", "hash", release.WithdrawalHash, "target", release.Target, "value", release.Value.String())
	return &release, nil
}

// rpcError makes go-ethereum's server encode an error as the arbiter's API does.
type rpcError struct{ cause *jsonrpc.Error }

func (e rpcError) Error() string  { return e.cause.Message }
func (e rpcError) ErrorCode() int { return e.cause.Code }
func (e rpcError) ErrorData() any { return e.cause.Data }

func roundUpToMilliseconds(duration time.Duration) protocol.Uint64 {
	return protocol.Uint64((duration + time.Millisecond - 1).Milliseconds())
}
