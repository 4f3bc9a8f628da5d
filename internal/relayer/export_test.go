package relayer

import (
	"context"
	"time"
)

type Relayer = relayer

var NewRelayer = newRelayer

func (r *relayer) RunRound(ctx context.Context) error { return r.runRound(ctx) }

func (r *relayer) ExpireProgressTime() { r.progressTime = time.Time{} }
