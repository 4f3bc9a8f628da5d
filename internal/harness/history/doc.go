// Package history is the checker of arbiter-bench chaos and arbiter-bench check.
//
// Every client, including each service, reaches each replica through a recording proxy. Only junk bypasses the proxies,
// so a junk message that takes effect is reported as a submission that no client sent.
//
// The history is a file of JSON lines. A header has the format version and the genesis. The other lines are calls,
// stream deliveries, fault periods, withdrawals and the rollup's own roots. check reads format versions 1 and 2.
//
// The checker replays the accepted submissions, in the order of their sequence, on its own model of all five rule
// versions. The model was written from the protocol's description and wire types, and imports nothing from the state
// machine. It passes the protocol's test vectors, and TestModelAgreesWithTheStateMachine compares the two on seeded
// random logs. The model has no vault and no revoked TLS certificates. Queries of tournaments and epochs are recorded
// but not checked.
//
// # Checks
//
// Each promise has this check:
//
//   - durability: Every acknowledged result is in the final list of submissions, unchanged.
//   - minority_refusal: No submission is both sent and acknowledged during an outage, or by an isolated replica.
//   - refused_not_saved: Each listed submission has an attempt that was not refused.
//   - equal_retries: All acknowledgements of an ID are equal, and it is listed once.
//   - rules, withdrawal: The model gives the same result for each accepted submission, and the same reason for each
//     rejection. Every honest agent withdraws at the end.
//   - one_root, correct_root, certificate: Every root that a client saw is the model's, has the rollup's own
//     checkpoints and a valid certificate, and was not seen early. With workers, each recorded receipt has the rollup's
//     checkpoint.
//   - window: Between any two writes or resolutions, arbiter time advances by no more than real time, in which an
//     outage counts as at most 1 s.
//   - conservation, payouts, honest_bond: Every ledger that was read balances. Deposits, payouts and eliminations are
//     the model's, and name no honest agent as eliminated.
//   - rollup_durability: At the end, every rollup node has each acknowledged withdrawal in the same block. An isolated
//     sequencer acknowledged none.
//   - hold: No batch of releases is sent, no claim succeeds and no balance shows a withdrawal before the hold has
//     passed since any client first saw its root.
//   - released_once: At most one claim of a withdrawal succeeds, its target's balance never exceeds it, and at the end
//     every bridge has paid it.
//   - no_false_pause: Every pause is a guardian's.
//   - linearizability: Each response matches a state of the model that existed during the call, in real-time order.
//   - monotonic_reads, streams: Checked for each subscription and seen epoch, and for the Go client across failovers.
//     Events match the model's changes.
//   - state_hash, rule_version: All status responses are compared. No client sees the rule version rise before the last
//     replica's upgrade.
//   - honest_proposal, delay_bound: See below.
//   - resumption: While a majority exists, a new submission is acknowledged in every 2 s. Process start-up counts.
//   - recovery: No process exits by itself, and each is ready within 20 s of a fault's end (40 s under the combined
//     attack).
//   - complete_history: The history has every final list and the load that the run set out to apply, so no check passes
//     for lack of data.
//
// The delay checks leave out only the time in which a fault stops all commits, or stops or delays all provers. W + N x
// P is checked twice, both times from the honest proposal. In arbiter time it ends at the resolution, and N counts the
// attackers that were still bonded. In real time it ends when a client has the certified root, and N counts all
// attackers of the epochs that were pending, and at least one.
//
// A restore from the archive may lack the last second before the loss of the voters. Every response before that second
// is checked in full against the restored history. Of those in it, the roots, the recorded payouts and the archived
// acknowledgements are. The model repeats the restore, and its state must equal the restore's report before and after.
// Epochs that were pending then get W + N x P from the restored start, and the time for a proposal during a fault.
//
// No check requires a log entry every 100 ms while a claim is pending.
package history
