package node

import (
	"context"

	"arbiter/internal/node/replica"
	"arbiter/internal/platform/service"
)

const (
	// Each collection marks every pending claim. The bound of 512 MB covers budgetedClaimCount of them, and each
	// further one allows garbageBytesPerClaim, about its own size, so that the cost per write stops growing.
	budgetedClaimCount   = 1 << 20
	garbageBytesPerClaim = 192
	// gcPercent makes collections of a small heap rare. The limit takes over for a large one.
	gcPercent = 400
)

// limitGarbage bounds the garbage of the process that runs member, until ctx ends.
func limitGarbage(ctx context.Context, member *replica.Replica) error {
	return service.LimitGarbage(ctx, gcPercent, func() uint64 {
		summary, _ := member.Watch()
		excessClaimCount := max(uint64(summary.PendingClaimCount), budgetedClaimCount) - budgetedClaimCount
		return excessClaimCount * garbageBytesPerClaim
	})
}
