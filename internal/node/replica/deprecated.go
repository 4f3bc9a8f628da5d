package replica

import (
	"context"

	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// Seed is BootstrapOptions.
type Seed = BootstrapOptions

// Ready is CheckReady.
func (r *Replica) Ready() error { return r.CheckReady() }

// Status is GetStatus.
func (r *Replica) Status() protocol.Status { return r.GetStatus() }

// Signers is GetSigners.
func (r *Replica) Signers() []protocol.Address { return r.GetSigners() }

// Barrier is WaitForReadIndex.
func (r *Replica) Barrier(ctx context.Context) error { return r.WaitForReadIndex(ctx) }

// RootBarrier is WaitForRootIndex.
func (r *Replica) RootBarrier(ctx context.Context) error { return r.WaitForRootIndex(ctx) }

// View is ViewMachine.
func (r *Replica) View(query func(*tournament.Machine)) error { return r.ViewMachine(query) }

// Read is ReadArchive.
func (r *Replica) Read(query func(tournament.Archive)) error { return r.ReadArchive(query) }
