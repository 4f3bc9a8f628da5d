# Three wrong answers: KD42, KD54 and KJ62

## Problem

- **KD54.** A withdrawal for the next account version got `stale_version`. After a deposit, a copy of it unbonded the account.
- **KD42.** A proposal was delayed, another client's retry got `insufficient_bond`, and the first copy acted after a new deposit.
- **KJ62.** A proven claim was orphaned and proposed again. The same proof then counted as a retry, and the claim stayed unproven.

[bugs/KD54.md](bugs/KD54.md) and [bugs/KJ62.md](bugs/KJ62.md) argue that no rule can fix these. Both ask how to refuse or apply the late
submission. The way out was to change what is true when the first answer is given.

## Rejections

A replica that stores nothing cannot tell a delayed copy from a deliberate repetition, and released clients do repeat equal bytes:
`SubmitAll` resends a proposal after `invalid_parent`, and a seal has no nonce at all.

| option | why not |
|---|---|
| Store each rejection | 100,000 junk submissions a minute become replicated writes, and the repetitions above stop working. |
| Store one number for each account, the highest rejected version | It is bounded, but an account that does not exist yet has no record. The state would change without a listed submission, which neither history checker can replay. |
| Raise versions by unpredictable steps | A guess succeeds with probability 2^-24, not 0. Both checkers and any user's program that counts versions break, and a restore's offset no longer exceeds every lost version. |
| Sign the account's version into a proposal | It makes `insufficient_bond` final, but not the six other causes that can pass. |
| **Reject only once no copy can act** | Chosen. |

For a withdrawal, every cause of a rejection passes only with a new version. So a rejection is final exactly if the signed version is
not in the future, and the one false answer becomes `outcome_unknown`. That needs no new field, and protects released clients too.
The withdrawal can still take effect when its version comes: its owner signed that, and is now told so. Versions from 2^63 on are
never reached, so they keep `stale_version`, as does the benchmarks' junk.

A proposal needs a signed bound. A new field would have changed the typed data, the binary codec, the stored backers and the
evidence. The nonce is already signed, stored and settable in every released library, so it carries the expiry behind a prefix of
three bytes. A random nonce has that prefix once in 16.8 million. If such a proposal is also due a rejection, its client times out
with `outcome_unknown`, which is safe.

**Wrong guess.** I assumed that arbiter time runs. It stands still while nothing is pending, so an idle cluster would have answered
`outcome_unknown` forever. Each replica therefore lets four such proposals a second into the log, where they change only the time.
An internal no-op would be smaller, but a non-voting replica may not send one. `TestProposeReturnsAFinalRejectionOrAResult` runs on
an idle cluster.

**Cost.** `arbiter propose` reports a rejection whose cause can pass after 3 s instead of at once. The agents sign no expiry: they
need the cause at once, and a late copy of a correct claim does them no harm.

**What stays open.** A proposal with any other nonce, and the other kinds, behave as before. Making the expiry mandatory would stop
every released client. The README keeps that much of KD42.

## The validity proof

| option | why not |
|---|---|
| Apply the repeated proof again | `equal_retries` gets weaker. |
| Copy `proven` from the claim's tombstone | An attacker proposes a sibling first. A proven claim has no pending sibling, and convicting one needs a beneficiary and evidence. |
| **Keep the whole effect of the proof** | Chosen. |

A claim's ID covers its parent and checkpoints, so the proof stays true. When a proven claim is orphaned, one record under its
parent's ID keeps the siblings barred and makes the next instance proven. The retry's first result is then a true answer, and the
prover has nothing to send. The records are also in memory, so a flood of proposals reads nothing more from disk.

The next instance takes the record over. If the record stayed and a contradicting receipt convicted that instance, no child of the
parent could ever be proposed. A revocation as compromised voids the records, and the resolution of their epoch deletes them.

## Tests

The two scripts became `finality_test.go` and `orphaned_proofs_test.go` in `internal/tournament`, and `client/final_rejection_test.go`.
`TestNoSubmissionTakesEffectAfterAFinalRejection` replays every finally rejected submission at random later points of 60 histories,
and compares each answer with the independent model.
