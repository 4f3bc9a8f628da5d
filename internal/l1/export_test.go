package l1

import (
	"context"
	"time"
)

func (p *Pauser) RunIdleRound(ctx context.Context) error { return p.runRound(ctx, "") }

func (p *Pauser) ExpireHeadTime() { p.headTime = time.Time{} }

func (w *GameWatcher) ExpireUndecidedClaims() { w.verificationTimeout = time.Nanosecond }

var (
	GameArtifact     = gameArtifact
	GuardianArtifact = guardianArtifact
	VaultArtifact    = vaultArtifact
)
