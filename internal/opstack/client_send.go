package opstack

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

const (
	receiptPollInterval = 100 * time.Millisecond
	resendInterval      = time.Second
)

// invalidTransactionPattern matches the refusals that every node of a chain gives alike. Any other error can come from
// a load balancer's second node after its first one has accepted the transaction.
var invalidTransactionPattern = regexp.MustCompile(`invalid transaction: |insufficient funds|invalid sender`)

// StartWithdrawal withdraws value from the signer's account to target. It returns once that is in a block.
func (c *Client) StartWithdrawal(
	ctx context.Context, signer protocol.DigestSigner, target protocol.Address, value protocol.Amount,
) (*IncludedWithdrawal, error) {
	transaction, err := c.PrepareWithdrawal(ctx, signer, NewWithdrawal(target, value, SafeGasLimit), nil)
	if err != nil {
		return nil, err
	}
	return c.SendWithdrawal(ctx, signer.Address(), transaction)
}

// PrepareWithdrawal signs a unique transaction for a result of NewWithdrawal. A nil nonce selects the account's next
// one. The error wraps ErrNonceTaken if a block has used nonce.
func (c *Client) PrepareWithdrawal(
	ctx context.Context, signer protocol.DigestSigner, withdrawal Withdrawal, nonce *uint64,
) (*types.Transaction, error) {
	selectedNonce, err := c.selectNonce(ctx, signer.Address(), nonce)
	if err != nil {
		return nil, err
	}
	prices, err := c.getGasPrices(ctx)
	if err != nil {
		return nil, err
	}
	calldata := AppendRandomSuffix(withdrawal.EncodeCall())
	content := newWithdrawalCall(c.genesis.ChainID, selectedNonce, withdrawal.getValue(), calldata, prices)
	return SignTransaction(ctx, signer, content)
}

func (c *Client) selectNonce(ctx context.Context, sender protocol.Address, requested *uint64) (protocol.Uint64, error) {
	next, err := callNodes[protocol.Uint64](ctx, c, "eth_getTransactionCount", sender, "pending")
	if err != nil || requested == nil {
		return next, err
	}
	nonce := protocol.Uint64(*requested)
	if nonce > next {
		return 0, fmt.Errorf("the nonce is %d, expected at most %d for %s", nonce, next, sender)
	}
	usedCount, err := callNodes[protocol.Uint64](ctx, c, "eth_getTransactionCount", sender, "latest")
	if err == nil && nonce < usedCount {
		err = ErrNonceTaken
	}
	return nonce, err
}

// SendWithdrawal sends sender's result of PrepareWithdrawal, and returns once ConfirmWithdrawal finds it. The error has
// the reason outcome_unknown unless no node can have a copy that could still be included.
func (c *Client) SendWithdrawal(
	ctx context.Context, sender protocol.Address, transaction *types.Transaction,
) (*IncludedWithdrawal, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	encoded, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	b := &broadcast{sender: sender, transaction: transaction, encoded: encoded, accepted: make(chan struct{}, 1)}
	b.lastError.Store(new(error))
	refusals := make(chan error, len(c.nodes))
	for _, node := range c.nodes {
		go func() {
			if err := b.sendUntilRefused(ctx, node); err != nil {
				refusals <- err
			}
		}()
	}
	var failures []error
	var readError error
	for len(failures) < len(c.nodes) {
		select {
		case refusal := <-refusals:
			failures = append(failures, refusal)
			continue
		case <-ctx.Done():
			unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown,
				"transaction %s was sent and not confirmed, so it can still be included", transaction.Hash())
			return nil, errors.Join(unknown, *b.lastError.Load(), readError, ctx.Err())
		case <-b.accepted:
		case <-time.After(receiptPollInterval):
		}
		var included *IncludedWithdrawal
		included, readError = c.ConfirmWithdrawal(ctx, transaction.Hash(), nil)
		if included != nil {
			return included, nil
		}
	}
	return nil, fmt.Errorf("nothing was withdrawn, because no node took transaction %s: %w",
		transaction.Hash(), errors.Join(failures...))
}

// broadcast is one transaction on its way to all nodes. It takes effect at most once, however often it is sent.
type broadcast struct {
	sender      protocol.Address
	transaction *types.Transaction
	encoded     hexutil.Bytes
	// accepted signals that a node has answered without an error.
	accepted  chan struct{}
	lastError atomic.Pointer[error]
}

// sendUntilRefused returns an error once no copy that node has received can be included, and nil when ctx ends.
func (b *broadcast) sendUntilRefused(ctx context.Context, node *Node) error {
	delay := retry.Backoff{Min: resendInterval, Max: resendInterval}
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		err := node.callMethod(ctx, new(protocol.Hash), "eth_sendRawTransaction", b.encoded)
		if err == nil {
			select {
			case b.accepted <- struct{}{}:
			default:
			}
		} else if ctx.Err() == nil {
			b.lastError.Store(&err)
		}
		if isFirst && isUndelivered(err) {
			return err
		}
		delay.Wait(ctx)
		hash, _ := FindTransaction(ctx, node.callMethod, "latest", b.sender, b.transaction.Nonce())
		if hash != (protocol.Hash{}) && hash != b.transaction.Hash() {
			return fmt.Errorf("%w: %s", ErrNonceTaken, hash)
		}
	}
	return nil
}

// isUndelivered reports whether an error of eth_sendRawTransaction shows that this request had no effect.
func isUndelivered(err error) bool {
	if operation, ok := errors.AsType[*net.OpError](err); ok {
		return operation.Op == "dial"
	}
	return isNodeError(err) && invalidTransactionPattern.MatchString(err.Error())
}
