# Tournament rules

## Problem

Kailua proves each distinct wrong proposal by itself, and ignores a sibling that arrives after the timeout. With
thousands of bonded identities, the first makes the delay grow with the attacker's money. The second makes safety depend
on an honest proposer being on time.

## Options

These figures come from the rules-only simulation that preceded the implementation (60 segments, 8 executor slots,
20 s a proof, attacks starting 1 s before the deadline). They are not measurements of this code. Each cell is proofs
computed, then delay past the window.

| Attack | A proof per identity | Shared receipts | Shared, and escalation to a validity proof |
|---|---|---|---|
| 50 identities, 400 roots each | 50, 139 s | 1, 19 s | 1, 19 s |
| 500 identities, 1 root each | 500, 1,259 s | 60, 159 s | 60, 159 s |
| 8 identities in turn | 8, 159 s | 8, 159 s | 50, 159 s |
| 50 identities in turn | 50, 999 s | 50, 999 s | 60, 199 s |
| 500 identities in turn | 500, 9,999 s | 60, 1,199 s | 60, 199 s |

Shared receipts cap the proofs at the segment count. Escalation caps the delay, and wastes proofs on a small attack.
An entry cutoff would stop the attacks in turn for free, but would also shut out a prover that comes back late. In the
same simulation, a prover that only proved let a wrong root through in 160 of 10,000 runs, and one that also backed the
correct claim in none. We took shared receipts, escalation, no cutoff, and a prover that proposes.
[Rule version 2](rule-version-2.md) later added a cutoff for endorsed claims.

## Search for counterexamples

`TestOneHonestBackerPreventsWrongRoots` lets random attackers propose, prove, eliminate themselves, replay and withdraw
against one agent that only backs the correct chain, 1 ms before each window ends. No wrong root resolved in 4,000 runs.
Reasoning through the rules found no broken promise either, but these edges:

| Case | Outcome |
|---|---|
| A child is proven on a wrong parent | Harmless. It convicts only its own siblings, waits for the parent and is orphaned with it. |
| A claim is orphaned, and its old proposal is replayed | The retry rule stops it, so results must live until the epoch resolves. |
| A proven claim is orphaned and proposed again | It is unproven, and the same sender's identical proof counts as a retry. Another sender can submit the receipts. An honest prover backs the ancestors, so it never meets this. |
| A withdrawal signed for a future version | Rejected now, valid later, and anyone can resend it. Only the account's owner can cause this. |
| Dust deposits to a victim | Each raises the version, so a depositor who wins every race can delay a withdrawal. The custodian decides what it reports. |
| Deposits that add up to 2^256 - 1 | Every later deposit is refused, since the total never falls. Only the custodian can cause this. |
| A backup taken 1 ms before a lone wrong claim's deadline | Restored as it is, the claim would resolve before any prover connects. See [restore.md](restore.md). |
