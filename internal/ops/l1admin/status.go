package l1admin

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// Status is the contracts' addresses and state.
type Status struct {
	Portal             protocol.Address     `json:"portal"`
	Lockbox            protocol.Address     `json:"lockbox,omitzero"`
	DisputeGameFactory protocol.Address     `json:"disputeGameFactory"`
	RootRelay          protocol.Address     `json:"rootRelay"`
	BondVault          protocol.Address     `json:"bondVault,omitzero"`
	GameType           uint32               `json:"gameType"`
	IsRespected        bool                 `json:"respected"`
	IsPaused           bool                 `json:"paused"`
	PortalBalance      protocol.Amount      `json:"portalBalance"`
	WithdrawalDelay    config.Duration      `json:"withdrawalDelay"`
	Problems           []protocol.L1Problem `json:"problems"`
	l1.Progress
	Vault *l1.VaultState `json:"vault,omitempty"`
}

// ReadStatus returns the state in the latest block.
func ReadStatus(ctx context.Context, contracts *l1.Contracts) (Status, error) {
	progress, progressError := contracts.GetProgress(ctx, nil)
	isRespected, respectedError := contracts.IsRespected(ctx)
	portal, portalError := contracts.GetStatus(ctx, protocol.Amount{})
	lockbox, lockboxError := contracts.GetLockbox(ctx)
	if err := errors.Join(progressError, respectedError, portalError, lockboxError); err != nil {
		return Status{}, err
	}
	status := Status{
		Portal: contracts.Portal.Address, Lockbox: lockbox, DisputeGameFactory: contracts.Factory.Address,
		RootRelay: contracts.Relay.Address, BondVault: contracts.Vault.Address,
		GameType: l1.GetGameType(contracts.Domain), IsRespected: isRespected, Progress: progress,
		IsPaused: portal.HasProblem(protocol.L1PortalPaused), PortalBalance: portal.PortalBalance,
		WithdrawalDelay: config.Duration(time.Duration(portal.WithdrawalDelayMs) * time.Millisecond),
		Problems:        portal.Problems,
	}
	if contracts.Domain.Vault == nil {
		return status, nil
	}
	vault, err := contracts.GetVaultState(ctx)
	status.Vault = &vault
	return status, err
}
