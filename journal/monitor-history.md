# Checking all history in the monitor

The monitor began at the latest resolved epoch. A wrong epoch 1 followed by a correct epoch 2 raised no alert after a
restart, and `arbiter audit` never asked the rollup. The options below were compared by reasoning; only the last was built.

| option | problem |
|---|---|
| compare every epoch at each start, oldest first | 88,000 epochs of 60 outputs at 25 ms are 37 hours, in which a new wrong root outlasts the hold |
| the same, newest first | every restart repeats the work, and a node that has pruned since then clears the alert |
| one cursor near the head, and one that continues from a saved, verified prefix | chosen. Each new epoch is read twice |

The saved prefix is safe because its last claim ID commits to the arbiter's history, and its last output root to the
rollup's. Both are compared at every run, and a difference sends the cursor back to epoch 0.

| question | choice | why |
|---|---|---|
| a pruned epoch | its own alert, and the monitor stays ready | unknown is neither correct nor wrong |
| a wrong checkpoint under a correct root | an alert, but no pause | no false withdrawal can be proven, and ending the pause would need a permanent denial |
| the node's inputs differ from the seal | use a node that matches the seal; without one, pause | a stolen sequencer key looks the same as a stray node |
| finding a wrong endorsed claim | read the claims once, then the events | paging through a flood of 20,000 claims every second is 20 pages a second |

The monitor trusts its rollup nodes. One that computes wrong roots pauses the bridge until an operator replaces it.
