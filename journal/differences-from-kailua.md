# Differences from Kailua

The design starts from [Kailua](https://github.com/risc0/kailua) (`KailuaTournament.sol`, `KailuaTreasury.sol` and the
book's design chapter, at commit 539716ad): intermediate commitments, implicit disputes and non-interactive proofs.

| Kailua | Arbiter | Reason |
|---|---|---|
| A proof applies to the proposals with one content hash. | A receipt convicts every claim that contradicts it. | An epoch needs at most min(N, S) proofs. |
| A duplicate proposal is another game, with its own children. | It is another backer of the same claim. | Eliminating one backer restarts no honest window. |
| Elimination voids the faulty proposal and later ones. | It voids all of them. | No claim stays pending without a bond behind it. |
| An identity's proposals must rise in height, so it has one per height. | It has one pending proposal per epoch, and `maxExtraProposals` more. | One proof removes them all. A limit of 0 comes closest to Kailua's rule. |
| The prover receives the whole forfeited bond. | It receives a share, and the treasury the rest. | An attacker that convicts itself still loses money. |
| For a limited time, only the vanguard may open a tournament. | Anyone may; vanguards select the window. | An outside prover settles on time when every vanguard is down. |
| A sibling after the timeout is ignored. | It is refused only after an endorsed claim's deadline. | A late prover can still block an outsider's wrong root. |
| Someone calls `pruneChildren` and then resolves. | Both are automatic. | Settlement waits for no caller. |
| Only a resolved parent's tournament is pruned. | A proof acts at any depth, and orphans release their backers. | Every bond is either forfeited or withdrawable. |

Later versions of Kailua's contracts split the bond between the prover and the tournament's winner, and burn a part.
[tournament-rules.md](tournament-rules.md) has the simulations behind these choices.
