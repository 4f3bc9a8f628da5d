package l1

import (
	"context"
	"time"
)

func (p *Pauser) RunIdleRound(ctx context.Context) error { return p.runRound(ctx, "") }

func (p *Pauser) RunPauseRound(ctx context.Context) error { return p.runRound(ctx, "wrong root") }

func (p *Pauser) DisableRetryDelay() { p.locator.Client.transport.retryDelay = 0 }

func (o *Observer) RunRound(ctx context.Context) error { return o.runRound(ctx) }

// AdvanceTime makes the undecided claims as overdue as they would be after duration.
func (w *GameWatcher) AdvanceTime(duration time.Duration) {
	for claim, dueTime := range w.undecided {
		w.undecided[claim] = dueTime.Add(-duration)
	}
}

var (
	GameArtifact     = gameArtifact
	GuardianArtifact = guardianArtifact
	VaultArtifact    = vaultArtifact
	EncodeWithdrawal = encodeWithdrawal
	ComputeVaultSalt = computeVaultSalt
)

// NewNamedCall encodes a call by the name of its method. The contracts in testdata have no bindings.
func (c Contract) NewNamedCall(method string, arguments ...any) Call {
	return c.NewCall(c.artifact.PackNamed(method, arguments...))
}

// PackNamed returns the calldata of a method, or the constructor's arguments if method is empty.
func (a *Artifact) PackNamed(method string, arguments ...any) []byte {
	data, err := a.ABI.Pack(method, arguments...)
	if err != nil {
		panic(err)
	}
	return data
}

func ReadNamed[T any](ctx context.Context, contract Contract, method string, arguments ...any) (T, error) {
	unpack := func(output []byte) (result T, err error) {
		err = contract.artifact.ABI.UnpackIntoInterface(&result, method, output)
		return result, err
	}
	return Read(ctx, contract, contract.artifact.PackNamed(method, arguments...), unpack)
}

func (c *Client) DisableRetryDelays() { c.transport.retryDelay = 0 }
