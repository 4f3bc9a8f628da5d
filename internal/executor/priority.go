package executor

import (
	"context"
	"runtime"

	"golang.org/x/sys/unix"
)

// proofNiceness gives a proof a tenth of the weight of another thread. An idle priority would let a flood of junk,
// which needs no bond, stop the proofs on a replica's host altogether.
const proofNiceness = 10

// lowPrioritySystem lets the other processes of the host preempt a ProofSystem's proofs and prefetching.
// Its caller uses a new goroutine for each call of Prove and Run.
type lowPrioritySystem struct{ ProofSystem }

// Prove implements ProofSystem.
func (s lowPrioritySystem) Prove(ctx context.Context, assignment Assignment) (Transition, error) {
	lowerThreadPriority()
	return s.ProofSystem.Prove(ctx, assignment)
}

// Run implements ProofSystem.
func (s lowPrioritySystem) Run(ctx context.Context) {
	lowerThreadPriority()
	s.ProofSystem.Run(ctx)
}

// lowerThreadPriority cannot be undone without privileges, so the thread stays locked and ends with its goroutine.
// On Linux the other threads, which send the heartbeats, keep their priority.
func lowerThreadPriority() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, proofNiceness) // It fails only if the priority is already lower.
}
