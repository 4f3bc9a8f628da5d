# Which rollup node to believe

## The problem

An agent believed the first node that reported the sealed inputs. Equal inputs say nothing about the execution, so one node
of three with a wrong root and a head start of 150 ms got that root endorsed by every vanguard. The monitor read one node
with failover, so the same node paused the bridge over a correct root. There were five different rules: the agent's
shortcut, its majority of those that answered, a receipt as the arbiter, and two exceptions in the audit.

## Options

| option | verdict |
|---|---|
| A majority of the nodes that answered within a timeout | Rejected. The wrong node decides whenever the others are slow |
| All nodes must agree | Rejected. One dead node stops every agent |
| A receipt decides a tie | Deleted. It let one executor key choose an agent's chain, and a proposer has no executor |
| A majority of the configured nodes | Chosen. Two nodes now tolerate no failure, where they used to tolerate one crash |

## Details that the first design missed

- **A frozen node and a briefly lagging one.** One round of concurrent calls gets one answer and one "not yet", and then
  waits for the frozen node's timeout of 2 s to 10 minutes. So nodes that failed are asked again while another is pending.
- **A node that changes its answers** reset the tracker, which cancels the prover's jobs. Now only its own answers are
  dropped, and the chain is discarded only if a majority contradicts it.
- **Pruning is a vote too.** "Pruned" holds once the other nodes are no majority. So one archive node no longer verifies history.
- **A wrong root has no certificate**, and the monitor read only certified roots. It would have missed exactly the case
  that the voters' check creates. It now walks the claims back from the summary.

## Without a majority

Silence lets a rival resolve, and following one node can forfeit the bond. The agent waits until a rival is W / 2 from
resolving. We considered W / 4, which leaves the nodes longer but the proposal less time under congestion; a bond is worth less
than a root. Three cases came from reasoning about the rule, and each has a test:

| case | rule |
|---|---|
| The first undecided epoch has only the correct claim, whose child is wrong. Both resolve in one instant | Every undecided epoch is searched |
| One node lies and one is dead. For the liar's chain, the correct claim is a rival | If a vanguard has endorsed the claim of one of the nodes, the others are ignored |
| A thief seals false inputs, and the thief's node is the only one that has them | No minority is followed against a majority that denies the seal or the parent |

The second rule trusts a vanguard and one node together. A thief with one host, while a second host's node is down, can
therefore get a wrong root resolved without opposition. That thief can forge a validity proof anyway, and no voter certifies the root.

## Hedging

`agent.Hedge` repeated a call on further replicas around a client that already did so after 10 s. The client now takes the
delay as an option. It is a function, because a constant would repeat every submission to a cluster whose replicas are far
apart. The hedged witness download and peer dial remain separate: the first resumes a byte stream, and the second repeats one address.
