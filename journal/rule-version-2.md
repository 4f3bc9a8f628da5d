# Rule version 2

## Problem

Version 1 takes silence for consent, and no key can be replaced. Version 2 changes the rules of a cluster that holds
funds, one replica at a time, and the state hash chains every write of the machine. So the new binary must write exactly
what the old one does until the version rises.

## Keeping version 1

`TestVersion1WritesArePinned` was written first, and its digests were computed by the source of 41e9406. It has three
parts: the 60 vectors, 80 random histories, and a flood that exceeds every batch size. The flood looked redundant and
was not. A later speed-up left already convicted claims out of a list of claims to cancel. They are skipped anyway, but
the list is cut into events of 1,024 IDs, so the event boundaries moved. Only the flood noticed.

| Option for the stored format | Outcome |
|---|---|
| Rewrite every record at the upgrade | Not built. It takes one entry as long as the largest flood. |
| A version byte in each record | Changes the writes of version 1. |
| Trailing fields that are written only when vanguards affect a claim | Chosen. A version 1 record is a valid version 2 record. |

A version 2 hash that ignores the order of writes was considered. Buffering and sorting an entry's writes needs an
overlay for reads and scans, and a second copy of the largest entries. Only the writes at the end of an entry are
sorted, and the pinned digests guard the rest.

## Who checks signatures

Roles must hold at the entry's position, but the log doesn't carry a receipt's signer. Adding it would have changed the
entry format during a rolling upgrade. Under version 2 each replica recovers the signers again when it applies a proof
or a governance action: one recovery for a fault proof, and S for a validity proof. Only committed proofs cost this.

## Rules that broke a promise

| Counterexample | Fix |
|---|---|
| X is convicted, a revocation as compromised forgets that, and X is proposed again. The prover's identical proof has the same ID, counts as a retry and has no effect. The epoch stalls. | A proof that the revocation undid counts as a new submission. |
| My first fix covered only proofs that would succeed. The independent model found that a proof by the revoked executor still got its old result, so the prover never dropped the receipt. | It gets its rejection too. |
| A prover that already backs the pending claims becomes a vanguard. It can't back them again, so they wait seven days with an honest vanguard in sync. | An appointment endorses what the new vanguard backs. |
| After a revocation as compromised, a hostile vanguard proposes first. If the notice period exceeds W, entry closes while the honest agents are still getting new keys. | The cutoff is suspended while resolution is frozen. |
| A forgotten faulty claim is proposed again, which overwrites the signed proposal that is the evidence for an elimination. | The old body is copied first. |

Three cases were left as they are.

- Two endorsed wrong claims block each other past their deadline. A prover that arrives only then is refused, and its
  proof against one releases the other. Keeping entry open whenever two endorsed claims conflict would fix this case, but
  not one where an accomplice eliminates itself. The attacker gains nothing in either: alone, its claim would have
  resolved at the deadline. The trust table now says that the prover must arrive before that deadline.
- Anyone may back a pending claim after the cutoff, so new identities can still keep old wrong claims alive one after
  another. Each pays a bond, and the validity proof still ends it. Refusing them would also refuse a late honest prover.
- Revoking the last vanguard gives the rules of version 1 without notice. `governance draft` warns about it.

## Claims that risk no bond

Provers convict only the children of correct claims, so 258,000 claims below one wrong parent cost one bond.

| Option | Outcome |
|---|---|
| A global cap on pending claims | The attacker fills it, and the honest proposal is refused. |
| Extra proposals need a parent that the proposer backs | An identity backs one free claim below the wrong parent, and 4,096 below that. |
| Every proposal needs all its ancestors backed | Bounds them to zero, but refuses proposals that version 1 clients may send. |
| That rule, only from 100,000 pending proposals on | Chosen. It needs no stored state, and honest agents already meet it. |

## A change is a whole set

A change could list only the fields that differ. Two such changes, each valid alone, can then combine to a fallback
window below W or to too few governors. A whole set is valid or not by itself, and a governor reads exactly what will be
in force. The cost is that cancelling one change doesn't remove its values from a later one, so `cancel` warns.
