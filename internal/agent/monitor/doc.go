// Package monitor is the service arbiter monitor. It is ready while every check is current, whether or not it fires.
// Each value of the alert label of arbiter_monitor_alert fires under this condition:
//
//   - wrong_root_resolved: a resolved claim of any epoch differs from the rollup's in any checkpoint, certified or not.
//     Only a wrong root causes a pause.
//   - wrong_root_on_l1: a root on L1 differs from the rollup's, or has been unverifiable for half of the portal's
//     delay. It pauses the portal.
//   - portal_changed: the portal's factory, registry or game type refuses the deployment's roots, or its PortalGuardian
//     pauses a former lockbox.
//   - unopposed_wrong_claim: a wrong claim has a correct parent and no correct sibling.
//     arbiter_monitor_wrong_claim_time_left_seconds is the time to its deadline.
//   - forged_proof: a wrong claim has a validity proof, or a correct claim has been convicted.
//   - wrong_claim_endorsed: a pending wrong claim is endorsed, or an eliminated vanguard has not been revoked.
//   - awaiting_endorsement: the oldest epoch's only claim has neither an endorsement nor a validity proof.
//   - epoch_stalled: an epoch is unresolved one window plus max_excess_delay (5m) after the monitor first saw its seal.
//     Outages count.
//   - history_unverified: no majority of the rollup nodes retains an epoch that this monitor has never compared.
//   - parameter_change_pending: a governance change is in its notice period.
//   - vanguard_underfunded: a vanguard has a balance, but less than the bond in force or a pending one.
//   - bridge_paused: the bridge is paused, or a root is denied.
//   - ledger_imbalance: deposited is not held plus paid, or a total differs from the sum of its list.
//   - replicas_disagree: two replicas report different state hashes at one log index, or different claims for one
//     resolved epoch.
//
// A restart clears no alert. The data directory keeps what cannot be recomputed, and how far history has been compared.
// The comparison continues there, unless the arbiter or the rollup has replaced that epoch. New epochs do not wait for
// it.
package monitor
