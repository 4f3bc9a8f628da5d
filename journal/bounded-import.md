# The memory of an audit and of an import

The limit is 512 MB with 5,000,000 releases. A replica, a bridge, a backup and a restore met it, but `audit` had a map of every
withdrawal hash, and `bridge import` held every release of a bridge's record, with its proof, or of a file.

| part | option | verdict |
|---|---|---|
| audit | Ask the replica for each hash | It trusts the index that the audit should check, and takes a request for each release |
| | Sort the hashes in temporary files | Constant memory, but an audit would need a disk |
| | **A keyed fingerprint of 8 bytes, and a second pass if two are equal** | Chosen. 5,000,000 take 40 MB. The key is random, so a replica can't cause the second pass without a real repetition |
| import of one record or file | **Read it in pages** | Chosen. A file is read twice, so that an invalid one still marks nothing as spent |
| import of a deployment with stopped bridges | Submit every record in full after the list | The arbiter ignores repetitions, but the import must also know which held releases the list lacks |
| | **Keep the union of the records in a temporary store** | Chosen. It reuses the bridge's own store |

## Measurements

`TestLongListOfReleasesIsCopiedAndRestored` with 5,000,000 releases, shortened to these steps, and with the earlier binary added.
Each has one run. All processes shared three cores of a busy machine, and tests with the race detector ran beside the new binary's steps,
so the times can't be compared.

| command | memory before | memory after | time before | time after |
|---|---|---|---|---|
| `audit` | 889 MB | 199 MB | 44 s | 51 s |
| `bridge import --from-bridge`, in the same deployment | 10,195 MB | 173 MB | 83 s | 123 s |
| `bridge import --from-network --from-bridge`, into a successor of three replicas | not run | 250 MB | | 525 s |

`--from-file` was not measured at this size. A record whose releases the arbiter has all lost is still read whole by `ReadRecord`,
which a restore and the end of a repeated import call.
