# One payer for each chain

## The problem

A deployment with a custodian could relay its roots to a portal. The stock portal has no way to mark a withdrawal as
spent, and every later root proves every earlier withdrawal. So anyone could have it pay again what a bridge had paid.

Reproduced on real processes with geth, and with commands only: `l1 deploy` while no bridge ran, then the bridge's start,
a withdrawal of 1 wei, the public `arbiter_getTransitions`, and `l1 finalize`. The target got 1 wei from the bridge and 1 wei
on L1. No key or configuration was needed after `l1 deploy`, because every voter signed transitions on request.

Reading found these further ways to two payers:

| way | why the earlier checks missed it |
|---|---|
| `l1 deploy --portal` after payments | The count of releases was checked only for a new portal |
| A bridge that is down or unlisted during `l1 deploy` | The command asked only the running bridges of `network.toml` |
| A restore that loses the releases | The count is then 0 |
| A successor with a vault for a chain that bridges have paid, or the reverse with `import --none` | Nothing compared the two deployments |
| A successor of block 0 with a new portal | Only an anchor block above 0 counted as a continued chain |
| A custodian on an OP Stack chain, with `import --none` | `init` gave its bridge no `portal`, and the chain's portal pays against the stock games |
| `StreamPayments` beside a vault | It paid any release that a bridge's or a guardian's key had listed |

## Options

| option | verdict |
|---|---|
| Refuse the portal once the list has a release | It leaves the race with a paying bridge, and the restore |
| Also require that every bridge has recorded the portal | A new bridge, or a payer of the operator's own, has not |
| A flag in the replicated state that ends all releases, accepted only while the list is empty | It closes the race. It needs a rule, a guardian's key in `l1 deploy`, and a way through every restore, and the old mechanism stays for earlier rule versions. All that serves a deployment that has never paid, and so could as well be created again |
| Relay only the withdrawals after a cut | The portal verifies against the chain's own root, which contains them all |
| **The genesis chooses: a vault means the portal, and a custodian the bridges** | Chosen. The genesis never changes, so no race, trial or restore exists |

The voters enforce it, and not only the command: a root relay accepts nothing without their transitions.

## Deployments of the fourth release

One with a custodian may already pay through a portal, and refusing its transitions would freeze its withdrawals. So a voter
signs if its own L1 node shows that the portal has a root of the deployment. This release can never create that first root, so the
exception admits no new deployment. "Or the list has no release" was considered as a second exception, and dropped: it brings
back the race with a bridge.

A deployment that upgrades before its portal has a root therefore has no payer: its bridges have recorded the portal, and its voters sign
nothing for it. Either remedy could pay twice, so that is the known issue unrelayed-custodian, with the test
`TestCustodianDeploymentWhosePortalHasNoRootHasAPayer`.

What such a portal can already pay again, nothing can take back. The changelog says to fund it.

Removed: the command's poll of the bridges, its count of releases, the finalizer's `portal` and its required
`first_l2_block`, and the search for a custodian's new relay after a factory migration, with its test. The bridge's `portal` key and
its question to the replicas stay, for the exception above.

The earlier reproduction of a bridge and a portal that both pay now fails in its set-up, because it runs `l1 deploy` with a custodian.
`TestCustodianDeploymentThatHasRelayedRootsKeepsItsPortal` replaces it: the portal pays, and the bridge lists no release.

## What remains the operator's statement

`init` sees the predecessor only through `--chain-config`. `import --none`, `--from-file` and the address in `l1 deploy --portal` are
statements about a history that no command can read.
