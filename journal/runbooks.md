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
