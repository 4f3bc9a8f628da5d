# Who may change the signers

## The problem

At dae5c98 a voter signed any set of signers that one membership change could yield. A model's review showed three ways to
lose the vault with that rule: an operator's TLS key replaced two voters by addresses of its own, any replica certificate
collected signatures for a smaller set that L1 then accepted, and a mistyped `--signer` was promoted, after which L1 had a
set that could never sign again. The collector also counted signatures without verifying them.

## What a voter trusts

Raft is crash-tolerant, so whoever controls one voter can become the leader and write any entry or snapshot.

| Option | Outcome |
|---|---|
| Keep the approved sets in the replicated rules, and read them there | Rejected. A forged snapshot has any rules. |
| Require an approval only from rule version 3, so that a rolling upgrade can still change voters | Rejected. A forged snapshot says version 2. The price is that a deployment with governors changes no voter between the first upgraded replica and the rise of the version. [KD43](bugs/KD43.md) added a way to remove a voter that is lost in that time. |
| A separate verifier of the governors' succession | Rejected. It would repeat the rules for pending, cancelled and revoked changes. |
| Replay the signed actions on an empty state machine | Chosen. A restore already does that, so the verifier is about 20 lines. |

The replay takes each action's time from the untrusted record. A liar can therefore omit the newest actions, or claim that a
notice period has or has not ended. To gain anything from that, it needs the signatures of a threshold of governors who were
once in force or once pending. Hence the advice to destroy former governors' keys. It can also revive a superseded approval,
which is a set that the governors did name. Each draft takes versions above every earlier approval, so L1 refuses the older
sets once it has a newer one.

## Holes found while designing

- **The draft trusted a replica.** A change repeats every parameter, and an intermediate set repeats the current signers. Both
  came from one replica's answer, so a compromised host could have had the governors sign its own keys. The draft now replays
  the history too, and refuses a signer that no local file names. The first version of the planner had this hole.
- **A non-member was unrestricted.** The filter for non-voting replicas looked at the membership, so the same certificate
  could act as a leader before its addition or after its removal. Refusing all non-members was rejected, because a lagging
  follower must accept a leader whose addition it has not seen. The certificate now says that it is non-voting. It is a mark and
  not a role, because dae5c98 would refuse a new role during an upgrade. An empty replica no longer downloads from one.
- **Revoking by name.** Banning a removed name would cover certificates that the cluster never saw. A ban that ends with a new
  addition strands a follower that missed the addition, and a restore would forget a permanent one. Removal revokes the serial
  that the member presented last instead, in the same entry. `apply` revokes the others, and `audit` reports any that remain.
- **Two encodings of one action.** The flag for the new fields could be set on an action that has none. Its bytes would enter
  the log under version 2 and stop the older replicas, so the decoder refuses it.

## The other statements

Payout certificates follow the log, so a thief with one voter can still take the vault. The promise allows that ("every
bond"). Checking payouts locally would mean verifying every submission's signature on every voter and never installing a
snapshot, and the same host's executor key could still convict every bond. Deposits need no more: the vault compares their hash
chain with its own.

A non-voting replica could report a false rollback to each voter, which stalled the cluster until a restore. Ignoring its
reports was written and reverted, because a true report may be the only evidence of lost writes. The
[review](faulty-host-review.md) reversed that decision.

## The membership fault

`chaos --seed 3 --duration 30s --faults membership_change`, three alternating runs each on 32 cores:

| commit | violations | replacements | longest proposal delay |
|---|---|---|---|
| dae5c98 | none | 32 | 121, 185 and 164 ms |
| 0a18ee6 | none | 20 | 829, 796 and 714 ms |

The fault now revokes the running replica's certificate first, as for a compromised host. A leader is then cut off instead of
handing over, which probably explains the longer delay; that was not isolated. On an overloaded 8-core machine, the same seed
missed the 250 ms limit of `honest_proposal` in four epochs.
