# Review of the external signers, the quorum reader and the state files

A model that had written none of [external signers](external-signers.md), the [quorum reader](quorum-reader.md) and the
[state files](state-files.md) read their changes since 869c424, followed `docs/runbooks/keys.md`, and ran real processes against
SoftHSM and local-kms on loopback. All figures are from 3 cores of a busy AMD EPYC, and from one run each.

## Clients could cause paid requests without end

A voter signed a root again whenever its cache lacked it. The first design bounded the concurrency for roots, which still
allowed 640 requests a second. Transitions and payout certificates had no bound at all, and could take all 64 of the key's
requests from new roots.

| Option | Verdict |
|---|---|
| Only a rate limit | Rejected. The cost never ends, and a rate that is cheap makes each new bridge and each audit slow. One reader could also keep the others from the history |
| A limit for anonymous clients in the API | Rejected. That replica doesn't know which voters pay, and non-voting replicas ask the voters directly |
| Certificates in the replicated state | Rejected. It needs a rule version and a log entry for each epoch |
| Each voter stores its own signatures, and a quota limits the rest | Chosen. A hostile reader now only fills the file |

The file is an array of 65-byte signatures, indexed by epoch. A stored signature is used only if it recovers to the voter's
address for the digest that has just passed the root check. So the file needs no checksum, sync or version, and a new key, a
restore or any damage costs only requests. Keys in memory bypass the file and the quota.

Three voters with KMS at 50 ms were restarted, and then one anonymous client read 3,000 roots:

| | Requests of all voters | Time |
|---|---|---|
| Before, four restarts | 8,931 to 8,966 each time | 10.8 to 12.3 s |
| After, three restarts | 0, 0 and 16 | 1.0 to 1.1 s |
| After, with the files deleted | 8,903, once | 24.8 s |

The last row is the price: the first read of the history after a change of key takes twice as long. A payout certificate
also depends on the number of deposits, so it has no fixed index and isn't stored. Its quota of 20 a second is the
remaining cost, in a deployment with more payouts than the key's cache of 4,096 signatures.

## Other bugs

| Bug | Fix |
|---|---|
| **An empty rollup node with a hung signer copied the log of a revoked peer.** Its read of the revocations has 2 s, and used a new client, whose handshake waited 2 s for the signer. After a failed read, the stored revocations apply, and an empty node has none | A client for one urgent read has an identity only while the signer is healthy and fast |
| A voter with a dead signer saved no certificate in `confirmed-root.json`, because it first had to sign its own root. A restore from its directory reads that certificate | The certificate is saved alone |
| That voter, and a wiped one, logged a warning every second | A wiped voter doesn't try, and other failures are logged once |
| Each refused KMS request built a new SDK client, which loaded the credentials and opened a connection: 200 connections for 200 requests | A failing client is replaced at most once a second |
| Setting `fence_path` hid the existing fence, so the replica forgot the replaced clusters | The replica refuses to start until the file is moved |
| `keys address`, the manual's check of a URL, printed a stated address without asking the signer, even for a key that didn't exist | It signs a test digest |
| `init --external-key` accepted a governor's key for a voter | It also compares with the admin keys |
| An executor took a damaged file of revocations for an absent one, and then made one replica's list permanent. 869c424 did that too | That list stays unconfirmed |
| Only the replica's state files were reachable by fault injection | `service.Runtime` carries the file system |
| The manual omitted the mode of the PIN file, so its first command failed | It is stated |

## Attempts that found nothing

- **Flapping.** For 45 s, three KMS servers changed at random between 0, 50, 1,500 and 3,000 ms and silence, with a wrong
  claim and three kills. Every root was right. The next epoch settled, and every service was ready, 3 s after the last fault.
- **A wrong key or PIN** made only its service unready. Correcting the PIN file needed no restart.
- **A restore with remote voter keys**, one of them configured by `url`, settled further epochs, and the fence refused the
  old directory.
- **Secrets.** No log of those runs had the wrong PIN or the AWS secret. Neither did the errors for `pin-value`, for a password
  in `endpoint`, or for malformed TOML. A secret that is typed where a path belongs is echoed as that path.
- **Damaged files.** Twelve state files of the replica, rollup node, executor, prover, monitor and bridge were each emptied,
  halved, changed in one bit, zeroed, and rewritten in the format of release 4. Only a damaged fence stopped its service, as
  it should. The content `null` counts as an absent file, also for the fence, but no fault of a disk produces it.
- **Majorities.** By reading: no caller of the quorum reader accepts less than before.
- **Signatures as identities.** By reading: two comparisons of signature bytes remain. `IsComplete` at worst certifies a root
  again. The bridge's `isSameAction` compares stored records, which nobody signs again.
- **Earlier bugs.** 101 reproductions of bugs in restores, keys, revocations, damaged directories and majorities pass after
  these fixes. The cases that need the second release's program were not run.
- **Latency.** With KMS at 50 ms, a quiet epoch takes 114 ms from its seal, and 200 roots take 823 ms. Before the fixes,
  that was 111 to 113 ms, and 774 to 830 ms.

## Wrong guesses

- The KMS client doesn't use `httpconn`, so I expected one timeout for each silent connection in its pool. The test passed
  at once: the SDK gives each new client a new pool. That led to the opposite bug above, and the test stays.
- The first test of that bug counted connections, and failed one run in five under the race detector, with 17 for a limit of
  16. The number varies even with one client, so the test now counts clients.
