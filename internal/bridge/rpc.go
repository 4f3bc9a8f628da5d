package bridge

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/jsonrpc"
	"arbiter/internal/wire/redact"
	"arbiter/protocol"
)

const (
	maxBatchSize = 100
	// waitTimeout bounds a call that waits for the arbiter. It is below the default timeout of common proxies.
	waitTimeout = 25 * time.Second
	// catchUpTimeout bounds a call that waits for a starting bridge to read the arbiter's lists.
	catchUpTimeout = time.Second
)

// rpcService holds the methods of the bridge_ namespace.
type rpcService struct {
	settings Config
	follower *follower
}

func newServer(methods *rpcService) (*gateway.Server, error) {
	handler := rpc.NewServer()
	server := gateway.New(gateway.Options{MaxBatchSize: maxBatchSize})
	server.HandleRPC(handler)
	return server, handler.RegisterName("bridge", methods)
}

// ListMethods returns the parameter types of each JSON-RPC method, by name.
func ListMethods() map[string][]reflect.Type { return gateway.ListMethods("bridge", &rpcService{}) }

// GetStatus implements bridge_getStatus.
func (r *rpcService) GetStatus() Status {
	status := Status{
		Genesis: r.follower.domain.Genesis,
		Signers: r.settings.Signers,
		HoldMs:  roundUpToMilliseconds(time.Duration(r.settings.Hold)),

		PaysAutomatically: r.follower.paysAutomatically(),
		PaidEpoch:         protocol.Uint64(r.follower.paidEpoch.Load()),
	}
	if err := r.follower.checkCanPay(); err != nil {
		status.NotReadyCause = redact.Addresses(convertOutage(err).Error()) // The client's errors can hold a URL.
	} else if err := r.follower.checkRootsCurrent(); err != nil {
		status.NotReadyCause = err.Error()
		status.LacksLaterRoot = true
	}
	recorded := r.follower.store.getHeader()
	status.Totals = recorded.Totals
	status.Address = recorded.Signer
	return status
}

// GetRoot implements bridge_getRoot.
func (r *rpcService) GetRoot(epoch protocol.Uint64) (*HeldRoot, error) {
	root, err := readValue[acceptedRoot](r.follower.store, tableRoots.makeNumberKey(epoch))
	if root == nil || err != nil {
		return nil, err
	}
	holdLeft := r.follower.clock.ComputeHoldLeft(root.HoldStart, time.Duration(r.settings.Hold))
	return &HeldRoot{Root: root.Root, HoldLeftMs: roundUpToMilliseconds(holdLeft)}, nil
}

// WaitForRoot implements bridge_waitForRoot. It returns nil if the root is not accepted within waitTimeout.
func (r *rpcService) WaitForRoot(ctx context.Context, epoch protocol.Uint64) (*HeldRoot, error) {
	if epoch == 0 {
		return nil, newRPCError(protocol.Errorf(protocol.ReasonMalformed, "epoch is 0, expected an epoch from 1"))
	}
	gateway.FreeSlot(ctx)
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		committed := r.follower.store.committed.Load()
		if committed.header.Epoch >= epoch {
			return r.GetRoot(epoch)
		}
		select {
		case <-committed.epochChanged:
		case <-ctx.Done():
			return nil, nil
		}
	}
}

// GetRelease implements bridge_getRelease.
func (r *rpcService) GetRelease(ctx context.Context, withdrawalHash protocol.Hash) (*Release, error) {
	release, err := r.follower.store.findRelease(withdrawalHash)
	if release != nil || err != nil {
		return release, newRPCError(err)
	}
	if err := r.waitUntilCaughtUp(ctx, r.follower.releasePoller); err != nil {
		return nil, err
	}
	release, err = r.follower.store.findRelease(withdrawalHash)
	return release, newRPCError(err)
}

// GetBalance implements bridge_getBalance.
func (r *rpcService) GetBalance(ctx context.Context, address protocol.Address) (protocol.Amount, error) {
	if err := r.waitUntilCaughtUp(ctx, r.follower.releasePoller, r.follower.custodyPoller); err != nil {
		return protocol.Amount{}, err
	}
	var balance protocol.Amount
	err := r.follower.store.viewState(func(reader pebble.Reader) error {
		_, err := decodeValue(reader, tableBalances.makeKey(address[:]...), &balance)
		return cmp.Or(err, checkBalanceIsComplete(reader, r.follower.store.getHeader(), address))
	})
	return balance, newRPCError(err)
}

// ClaimWithdrawal implements bridge_claimWithdrawal.
func (r *rpcService) ClaimWithdrawal(ctx context.Context, claim WithdrawalClaim) (*Release, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	release, err := r.follower.releaseWithdrawal(ctx, claim, time.Duration(r.settings.Hold))
	if err != nil {
		return nil, newRPCError(err)
	}
	r.follower.logger.Info("released a withdrawal",
		"hash", release.WithdrawalHash, "target", release.Target, "value", release.Value.String())
	return &release, nil
}

// waitUntilCaughtUp keeps a bridge that started from an empty or old directory from denying a payment.
func (r *rpcService) waitUntilCaughtUp(ctx context.Context, pollers ...*service.Poller) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for _, poller := range pollers {
		if poller.HasSucceeded() || r.follower.store.getHeader().HaltCause != "" {
			continue
		}
		gateway.FreeSlot(ctx)
		if poller.RequestRound(ctx) != nil {
			return newRPCError(errCatchingUp)
		}
	}
	if r.follower.isWaitingForRoots() {
		return newRPCError(errCatchingUp)
	}
	return nil
}

var errCatchingUp = protocol.Errorf(protocol.ReasonRecovering, "the bridge has not read the arbiter's lists yet")

// rpcError makes go-ethereum's server encode an error as the arbiter's API does.
type rpcError struct {
	cause *jsonrpc.Error
	data  errorData
}

type errorData struct {
	jsonrpc.ErrorData
	// Held distinguishes ErrCreditHeld from errCatchingUp, which has the same reason.
	Held bool `json:"held,omitzero"`
	// Epoch is that of a CreditHeldError.
	Epoch protocol.Uint64 `json:"epoch,omitzero"`
}

func newRPCError(err error) error {
	if err == nil {
		return nil
	}
	cause := jsonrpc.ConvertError(err)
	held, _ := errors.AsType[CreditHeldError](err)
	return rpcError{cause, errorData{ErrorData: cause.Data, Held: errors.Is(err, ErrCreditHeld), Epoch: held.Epoch}}
}

func (e rpcError) Error() string  { return e.cause.Message }
func (e rpcError) ErrorCode() int { return e.cause.Code }
func (e rpcError) ErrorData() any { return e.data }

func roundUpToMilliseconds(duration time.Duration) protocol.Uint64 {
	return protocol.Uint64((duration + time.Millisecond - 1).Milliseconds())
}
