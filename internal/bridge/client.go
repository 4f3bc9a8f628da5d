package bridge

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

var httpClient = &http.Client{Transport: httpconn.NewTransport()}

// Client calls a bridge's API. It does not retry. protocol.GetReason returns the reason for a refusal.
type Client struct{ rpc *rpc.Client }

// NewClient returns a client for the bridge at an HTTP URL. The bridge need not be running yet.
func NewClient(url string) (*Client, error) {
	connection, err := rpc.DialHTTPWithClient(url, httpClient) //nolint:staticcheck // DialOptions dials ws URLs.
	if err != nil {
		return nil, err
	}
	return &Client{connection}, nil
}

// GetStatus returns the bridge's configuration and totals.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callMethod[Status](ctx, c, "bridge_getStatus")
}

// GetRoot returns the root of an epoch, or nil if the bridge has not accepted it.
func (c *Client) GetRoot(ctx context.Context, epoch protocol.Uint64) (*HeldRoot, error) {
	return callMethod[*HeldRoot](ctx, c, "bridge_getRoot", epoch)
}

// WaitForRoot returns the root of an epoch as soon as the bridge has accepted it.
func (c *Client) WaitForRoot(ctx context.Context, epoch protocol.Uint64) (HeldRoot, error) {
	for {
		root, err := callMethod[*HeldRoot](ctx, c, "bridge_waitForRoot", epoch)
		if err != nil {
			return HeldRoot{}, err
		}
		if root != nil {
			return *root, nil
		}
	}
}

// GetRelease returns the release of a withdrawal, or nil if there is none.
func (c *Client) GetRelease(ctx context.Context, withdrawalHash protocol.Hash) (*Release, error) {
	return callMethod[*Release](ctx, c, "bridge_getRelease", withdrawalHash)
}

// countSpentReleases returns how many of releases the bridge has paid or holds. They must fit in one batch.
func (c *Client) countSpentReleases(ctx context.Context, releases []Release) (count protocol.Uint64, err error) {
	const method = "bridge_getRelease"
	results := make([]*Release, len(releases))
	batch := make([]rpc.BatchElem, len(releases))
	for index, release := range releases {
		batch[index] = rpc.BatchElem{Method: method, Args: []any{release.WithdrawalHash}, Result: &results[index]}
	}
	if err := c.rpc.BatchCallContext(ctx, batch); err != nil {
		return 0, convertCallError(method, err)
	}
	for index, call := range batch {
		switch err := convertCallError(method, call.Error); {
		case results[index] != nil, errors.Is(err, ErrCreditHeld):
			count++
		case err != nil && protocol.GetReason(err) != protocol.ReasonRecovering: // errCatchingUp: the record lacks it.
			return 0, err
		}
	}
	return count, nil
}

// GetBalance returns the sum of the withdrawals and payouts that an address has received.
func (c *Client) GetBalance(ctx context.Context, address protocol.Address) (protocol.Amount, error) {
	return callMethod[protocol.Amount](ctx, c, "bridge_getBalance", address)
}

// ClaimWithdrawal releases a withdrawal. The call is safe to repeat, also on another bridge.
func (c *Client) ClaimWithdrawal(ctx context.Context, claim WithdrawalClaim) (Release, error) {
	return callMethod[Release](ctx, c, "bridge_claimWithdrawal", claim)
}

func callMethod[T any](ctx context.Context, c *Client, method string, params ...any) (result T, err error) {
	err = c.rpc.CallContext(ctx, &result, method, params...)
	return result, convertCallError(method, err)
}

func convertCallError(method string, err error) error {
	if err == nil {
		return nil
	}
	if dataError, ok := errors.AsType[rpc.DataError](err); ok {
		data, _ := dataError.ErrorData().(map[string]any)
		if data["held"] == true {
			text, _ := data["epoch"].(string)
			epoch, _ := hexutil.DecodeUint64(text) // The error of a balance has none.
			return CreditHeldError{Epoch: protocol.Uint64(epoch)}
		}
		if reason, ok := data["reason"].(string); ok {
			return protocol.Errorf(protocol.Reason(reason), "%v", err)
		}
	}
	return fmt.Errorf("%s: %w", method, err)
}
