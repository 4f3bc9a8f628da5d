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
