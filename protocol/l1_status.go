package protocol

import "slices"

// L1ProblemKind is a way in which roots do not reach the portal, or the portal does not pay.
type L1ProblemKind string

// The kinds of problems. docs/runbooks/l1.md gives the response to each.
const (
	// L1Unavailable means that the observer's L1 node fails or lags, so that other problems are unknown.
	L1Unavailable L1ProblemKind = "l1_unavailable"
	// L1NotAttached means that the deployment runs beside a chain whose portal has never used its roots.
	L1NotAttached L1ProblemKind = "not_attached"
	// L1NotRespected means that the portal has selected another game type.
	L1NotRespected L1ProblemKind = "not_respected"
	// L1FactoryReplaced means that the portal has migrated to a factory in which the deployment has no relay.
	L1FactoryReplaced L1ProblemKind = "factory_replaced"
	// L1FactoryMisconfigured means that the factory would not create the deployment's next game.
	L1FactoryMisconfigured L1ProblemKind = "factory_misconfigured"
	// L1RootsDelayed means that no relayer has delivered a resolved root for ten L1 blocks.
	L1RootsDelayed L1ProblemKind = "roots_delayed"
	// L1GameVoid means that the guardian or an upgrade of the portal has voided the latest game.
	L1GameVoid L1ProblemKind = "game_void"
	// L1PortalPaused means that the portal neither proves nor finalizes withdrawals.
	L1PortalPaused L1ProblemKind = "portal_paused"
	// L1PauseMisconfigured means that the PortalGuardian has stored a call that no longer pauses the portal.
	L1PauseMisconfigured L1ProblemKind = "pause_misconfigured"
	// L1PauseExpiring means that a pause ends by itself within two weeks, or has ended and blocks the next one.
	L1PauseExpiring L1ProblemKind = "pause_expiring"
	// L1PortalUnderfunded means that the portal has no more ETH than the observer's configured minimum.
	L1PortalUnderfunded L1ProblemKind = "portal_underfunded"
)

// L1ProblemKinds lists every L1ProblemKind.
var L1ProblemKinds = []L1ProblemKind{
	L1Unavailable, L1NotAttached, L1NotRespected, L1FactoryMisconfigured, L1RootsDelayed, L1GameVoid, L1PortalPaused,
	L1PauseExpiring, L1PortalUnderfunded, L1FactoryReplaced, L1PauseMisconfigured,
}

// L1Problem is one reason for which withdrawals to L1 wait.
type L1Problem struct {
	Kind   L1ProblemKind `json:"kind"`
	Detail string        `json:"detail"`
}

// L1Status is what one replica's L1 node last reported. It is not replicated and not certified.
type L1Status struct {
	Portal        Address `json:"portal"`
	PortalBalance Amount  `json:"portalBalance"`
	// WithdrawalDelayMs is the time from a withdrawal's proof against a new root to its earliest payment.
	WithdrawalDelayMs Uint64 `json:"withdrawalDelayMs"`
	// RelayedEpoch is the last epoch whose root is on L1.
	RelayedEpoch Uint64 `json:"relayedEpoch"`
	// Problems is empty while roots reach the portal and the portal pays.
	Problems []L1Problem `json:"problems"`
}

// FindProblem returns the first problem that has one of the kinds, or nil.
func (s L1Status) FindProblem(kinds ...L1ProblemKind) *L1Problem {
	for _, problem := range s.Problems {
		if slices.Contains(kinds, problem.Kind) {
			return &problem
		}
	}
	return nil
}

// HasProblem reports whether one of the problems has the kind.
func (s L1Status) HasProblem(kind L1ProblemKind) bool { return s.FindProblem(kind) != nil }
