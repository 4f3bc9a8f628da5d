# Fault seeds since the fourth release

## After split proofs, the signer interface and the slow-leader detector (a07280b)

Seeds 510001 to 510012 ran four at a time, each on 8 cores of its own and with its files in memory. Eleven passed.

**510007 failed** the count of proofs per bond: each prover had started 5 jobs and lost none, against 4 attackers. The history shows that
the checker is wrong here, and not the prover. The fault `stolen_keys` had a vanguard post a wrong claim in epoch 3, and another identity
posted one in epoch 4. Both provers started a job against each, and their processes then ended during a loss of the quorum. While they were
down, the revocation orphaned both claims, so neither identity was eliminated. A running prover would have counted those two jobs as
lost. The checker has no such count from a process that has ended.

[prover-sessions.md](prover-sessions.md#seed-510007) has the checker's fix.

The 158 reproductions of earlier bugs ran once on the same commit. 153 passed, including the three for a monitor that never reached the
newest game, a deposit on an L1 node with expired history, and a leader with slow links. The other five are the known issues KJ6, KJ59,
KD54, KJ62 and a restore that undoes an elimination, as at 869c424.

No seed has run under the combined attack since the redesign.

## After the review of catching up

Each seed ran once, on six cores of a shared machine, with its files in memory. All passed. The first two precede the fixes of
[catch-up-review.md](catch-up-review.md).

| seed | commit | flags | acknowledged writes | slowest resumption, ms |
|---|---|---|---|---|
| 520001 | 058eb42 | `--slow-members` | 28,376 | 993 |
| 520003 | 058eb42 | `--upgrade-from` 869c424, ending at rule version 5 | 25,567 | 1,209 |
| 100013 | c2358e8 | | 24,664 | 1,201 |
| 520002 | c2358e8 | `--slow-members` | 33,561 | 1,017 |
| 520004 | c2358e8 | | 24,963 | 1,287 |
| 520005 | c2358e8 | `--slow-members` | 25,364 | 1,218 |
| 520007 | c2358e8 | | 23,038 | 1,057 |

100013 had exceeded `resumption` at the fourth release, with 2,004 ms. I did not check that it still draws the same sequence of faults.
