package l1

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// ErrPauseIneffective means that a key's pause would revert, or would leave the portal unpaused.
var ErrPauseIneffective = errors.New("the call would not pause the portal")

// stateOverrides is the parameter of eth_call that replaces fields of accounts.
type stateOverrides = map[protocol.Address]map[string]any

// PauseRoute is the way in which one key pauses the portal: as a pauser of a PortalGuardian, as the deputy of a
// DeputyPauseModule, or as the guardian itself. It describes the L1 state at the time of FindPauseRoute.
type PauseRoute struct {
	contracts *Contracts
	control   pauseControl
	signer    protocol.DigestSigner
	// module is nil unless signer is a deputy.
	module *deputyModule
}

// FindPauseRoute fails if the wallet's key has no right to pause the portal.
func (c *Contracts) FindPauseRoute(ctx context.Context, wallet *Wallet) (*PauseRoute, error) {
	control, err := c.getPauseControl(ctx)
	if err != nil {
		return nil, err
	}
	route := &PauseRoute{contracts: c, control: control, signer: wallet.signer}
	address := wallet.Address()
	if address == control.guardian.Address || slices.Contains(control.guardian.pausers, address) {
		return route, nil
	}
	if control.guardian.isPortalGuardian() {
		return nil, fmt.Errorf("%s is not a pauser of the portal's guardian %s", address, control.guardian.Address)
	}
	modules, err := c.Client.readDeputyModules(ctx, control.guardian.Address)
	switch route.module = modules[address]; {
	case err != nil:
		return nil, err
	case route.module == nil:
		return nil, fmt.Errorf("%s is not a pauser: the portal's guardian %s has no DeputyPauseModule with that deputy",
			address, control.guardian.Address)
	case control.identifier == nil:
		return nil, fmt.Errorf("SuperchainConfig %s has no pause identifiers, which DeputyPauseModule %s needs",
			control.Address, route.module.Address)
	}
	return route, nil
}

// IsExhausted reports whether a deputy's pause lasts beyond head. Only the guardian can extend it.
func (r *PauseRoute) IsExhausted(head *types.Header) bool {
	return r.module != nil && r.control.expiry > head.Time
}

// isExtensionDue reports whether a paused portal needs the pause call again. If the pause is not that of the portal's
// identifier, but one of all chains, it can end at any time. That matters only to a caller with a reason of its own.
func (r *PauseRoute) isExtensionDue(head *types.Header, hasReason bool) bool {
	switch {
	case r.control.identifier == nil || r.IsExhausted(head):
		return false
	case r.control.expiry <= head.Time: // A call that leaves expiry unchanged would be sent in every round.
		return hasReason && !r.control.hasOtherCall
	}
	return r.control.expiry-head.Time < uint64(pauseExtensionLead/time.Second)
}

// NewCall returns the transaction that pauses the portal. A deputy's has a signature that anyone can submit.
func (r *PauseRoute) NewCall(ctx context.Context, reason string) (call Call, err error) {
	switch {
	case r.module != nil:
		call, err = r.module.newPauseCall(ctx, r.signer, *r.control.identifier)
	case r.control.guardian.isPortalGuardian():
		call = r.control.guardian.NewCall(bindings.Guardian.PackPause(reason))
	default:
		call = r.control.newPauseCall()
		if r.control.expiry != 0 {
			call.Data = bindings.ExpiringPause.PackExtend(*r.control.identifier)
		}
	}
	call.IsUrgent = true
	return call, err
}

// Simulate returns the gas of a pause after which the portal reports that it is paused. The error wraps
// ErrPauseIneffective if the pause has no such effect. Any other error leaves that undecided.
func (r *PauseRoute) Simulate(ctx context.Context) (gas uint64, err error) {
	if r.module != nil && r.control.expiry != 0 {
		return 0, fmt.Errorf("%w: the guardian must first call unpause(%s), also after the last pause has expired",
			ErrPauseIneffective, r.control.identifier)
	}
	if problems := r.control.findGuardianProblems(); len(problems) > 0 {
		// Any call passes the simulation while the portal is paused, also by a pause of all chains.
		if isPaused, err := r.contracts.IsPaused(ctx); err != nil {
			return 0, err
		} else if isPaused {
			return 0, fmt.Errorf("%w: %s", ErrPauseIneffective, problems[0].Detail)
		}
	}
	var call Call
	overrides := stateOverrides{}
	if r.module != nil {
		call, err = r.module.newSimulatedPauseCall(ctx, r.signer.Address(), *r.control.identifier, overrides)
	} else {
		call, err = r.NewCall(ctx, "simulation")
	}
	if err != nil {
		return 0, err
	}
	gas, err = r.contracts.simulatePause(ctx, r.signer.Address(), call, overrides)
	if !isRevert(err) {
		return gas, err
	}
	err = fmt.Errorf("%w: %s: %w", ErrPauseIneffective, call.Description, explainRevert(err))
	for _, problem := range r.control.findGuardianProblems() {
		err = fmt.Errorf("%w; %s", err, problem.Detail)
	}
	return 0, err
}

// simulatePause runs a PauseProbe at the sender's address, so that one eth_call makes the call and reads its effect.
func (c *Contracts) simulatePause(
	ctx context.Context, sender protocol.Address, call Call, overrides stateOverrides,
) (uint64, error) {
	node := c.Client.Client.Client()
	var gas hexutil.Uint64
	message := map[string]any{"from": sender, "to": call.To, "data": call.Data}
	if err := node.CallContext(ctx, &gas, "eth_estimateGas", message, "latest", overrides); err != nil {
		return 0, fmt.Errorf("simulate the pause: %w", err)
	}
	probe := encodeCreation(probeArtifact, bindings.Probe.PackConstructor(c.Portal.Address, call.To, call.Data))
	overrides[sender] = map[string]any{"code": hexutil.Bytes(probe)}
	var output hexutil.Bytes
	message = map[string]any{"to": sender}
	if err := node.CallContext(ctx, &output, "eth_call", message, "latest", overrides); err != nil {
		return 0, fmt.Errorf("simulate the pause: %w", err)
	}
	if len(output) == 0 { // Creation code returns the runtime code.
		return 0, errors.New("simulate the pause: the L1 node ignores the state overrides of eth_call")
	}
	return uint64(gas), nil
}
