# Runbooks that were run

## The problem

The operator's 13 pages mixed procedures, explanations and tables. Few procedures showed any output, and several ended in a sentence that stood for
many steps, such as "replace each replica's data directory". The end-to-end tests follow the same procedures, but they start processes directly. So nothing
had checked the path through `install_host` and the installer, which is the one that an operator takes.

## Options

| Option | Result |
|---|---|
| Take the expected output from format strings and tests | Used only where a run needs other contracts: `l1 compare` and the table of calls that `l1 deploy` prints. It can't show that a step is missing. |
| Run the procedures with the real installer | Chosen. Each host was a directory and a loopback address. `rsync` and the installer were real. `ssh`, `sudo` and `systemctl` were shell stand-ins, and so was the change of file owners. |
| Run them on machines with systemd | Not done. The units' sandbox, the drop-in files for the archive and `journalctl` are therefore written from the unit file alone. |

The outputs in the manual come from those runs, with example host names, shortened hashes, and the example's durations and epoch numbers.

These were run: the set-up with and without an L1, workers and their credential, a directory as the archive, a backup, a host's replacement, adding an executor and a
non-voting replica, moving and rebuilding a replica, a first start without one voter, key rotation, a vanguard's replacement, and a successor deployment with its import. Five
restores were run: on the old hosts, with one host wiped, with all three wiped, with two hosts under new names, and with a vault. Each ended with a clean audit.

## What the runs showed

| Finding | Change in the manual |
|---|---|
| The old steps copied a restored directory into `/var/lib/arbiter`, which a wiped host lacks, as it does the user `arbiter`. | Move it into `prod/hosts/HOST/NAME/data`, from where the installer takes it. |
| The installer starts no stopped instance whose files are unchanged, although `init --replace-signers` prints "start every service" above `install_host`. | A separate step starts them. |
| No page said how to restore onto hosts with new names. | `--replace-host` for each, then `--replace-signers`, and the governors' action only after the restore. |
| The rehearsal was said to only read. It also writes `restored-signers.json`. With a vault it always ends in an error, which advises replacing the keys of a running cluster. | Both are stated. A restore has no mode that only verifies. |
| The audit before the non-voting replicas' return fails with `--strict`. | They return first. |
| No page said what to do about the restore's pause if a bridge's record is lost for good. | A table for the three cases, with the risk of the last. |
| After all rollup nodes are lost, the only sign in `arbiter status` is a row about the voters' signatures. | The restore names that row. |

One wrong guess was caught by a run: a first draft used `arbiter ledger deposits`, which doesn't exist. Every command and flag of the pages was then compared with `--help`.

## Lost facts

A script listed each code span, flag and number of the old pages that the new pages and the changelog lack. It found 20, and each was an example or a placeholder that had been reworded.
A script can't check reasons, so each page was rewritten from the old one sentence by sentence. Nobody else has compared them.

## The upgrade from the fourth release

The changelog's steps and the upgrade runbook were followed with the same stand-ins, on three hosts that the fourth release had set up from its own manual. The chain had
20 blocks in each 10 s epoch, no L1 and no disputes. The fourth release's client started a withdrawal every 3 s. None of its 33 commands failed, and all 33 withdrawals were paid.
So was one that nobody had claimed before the upgrade. A worker then joined, and `audit --strict` found no violation.

The archive was turned on for the first upgraded voter, a follower, while both peers still ran the fourth release. Its first snapshot appeared after 5 to 9 s on a loaded machine.
Rehearsals restored that archive under rule version 4, and later across the rise to version 5.

| Finding | Change in the manual |
|---|---|
| The downgrade of a replica said only "give it the old program". All services of a host share that file. With the old one in place, the rollup node, executor, monitor and bridge failed at their next restart. The upgrade had also overwritten every copy of it. | Step 1 keeps a copy, and a new procedure runs only the replica from it. The old replica rejoined beside the new services, and the upgrade then completed. Its systemd drop-in was not run. |
| The fourth release's `withdrawal start` and `status` fail with the new `network.toml`, even with `ca.crt` beside it. They use that CA only for the replicas. | The changelog names the error and three remedies. The earlier file and `SSL_CERT_FILE` were both tried. |
| `init --upgrade` prints the whole procedure at every run, even if it updates nothing. | The runbook says to ignore that at the second run. |
| The second run also changes `worker/` and `network.toml`, but the workers were installed before it, and no step published the file. | Both follow that run. |
| The changelog opened `worker_listen` before the step that chooses the port, which was different on each host. | It names that step. |
| The archive's check showed an index of 0 at first, which the runbook called a failure. | It says that the first snapshot takes time. |
