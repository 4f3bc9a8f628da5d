# An old majority certified a second history after a restore

A model that read the documents listed it, and a model that tested the restore reproduced it. The directories that the
manual moves aside were started again. They certified another claim of epoch 1, and gave payout 1 another recipient.

**Cause.** A restore without a vault kept the keys, nothing outside a data directory recorded that its cluster had been
replaced, and `init --replace-signers` refused such a deployment.

**Fix.** Each replica keeps a fence beside its key, and refuses a cluster that a restore has replaced. If a restore
keeps a majority of the keys, a host without a fence only copies its state from a majority. The first majority therefore
runs on old hosts, and intersects every old majority. For new hosts, `init --replace-signers` now works without a vault.
Payouts have no certificate, so a bridge also ignores a summary whose bridge version is below the recorded one: each
restore raises that version. New keys for every restore were rejected, because every client would have to change its
pins even when the hosts are intact.

**Test.** `TestReplacedClusterCannotStartAgain`, `TestRestoreOnNewHostsNeedsNewSigners` and
`TestBridgeIgnoresAReplacedCluster`.

**Cost.** Two small files for each replica. Hosts that have not run this release need new signers or `--keep-signers`,
which is the operator's word. A copied fence or an earlier release defeats the check. Old hosts that return with an old
bridge still pay each other. A lying replica can stop a bridge with a false version, as it already could with a false
payout.
