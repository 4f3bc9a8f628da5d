# What belongs in the manual

## Problem

The manual had grown to 39,600 words (`wc -w docs/*.md`), and a design review by a model found it too compressed for a newcomer.
The target was 25,000. Shortening the sentences would have made it worse.

## Decision

A page keeps what its reader acts on: promises, limits, formats and runbook steps. Everything else has one other home.

| Text | Home |
|---|---|
| flags and lists of commands | `--help`, and since the second rewrite a generated page |
| configuration keys | the comments that `arbiter init` writes. Since the second rewrite, a generated page has them too |
| an algorithm's invariants and thresholds | the package comment, or the constant |
| fault kinds, checks, traffic and report fields | the package comments under `internal/harness` |
| comparisons with other designs and earlier rule versions | this journal |

Removing only those left 25,900 words. The rest came from repetition between pages, and from lists of result fields that the types in
`protocol` define.

## Removed and put back

- The governors' EIP-712 types. A wallet that signs an action needs the exact strings.
- The Go example. It is the repository's only one.
- The command that pauses the bridge. An operator needs it during an incident.

## The second rewrite: readable instead of short

The word limit above had a cost. Later features were added by compressing sentences, and the manual had 59,000 words that a newcomer could not follow.
The known issues took 63% of the README, with up to four bugs in one table row. This rewrite has no word limit except the README's 700.

| Question | Options | Decision |
|---|---|---|
| Layout | One directory with a page for each subject, or a directory for each purpose | Tutorial, concepts, runbooks and reference. A page for one subject had mixed all four, so an operator read design arguments between two commands. |
| Known issues | A table, or a section for each issue | Sections. Table cells had caused the compression. Splitting the rows gave 74 issues at that time, and showed that the old rows had almost no workarounds. They now come from the bugs' notes and the runbooks, and most were not run. |
| Flags and settings | `--help` and the comments of `init` alone, or generated pages | Generated. A reader without the program could not look anything up, and the keys that `init` omits were in a hand-written list. |
| The generator | `urfave/cli-docs`, a hidden command, or a test with a flag | A test, because the command tree is in package `main`, and a hidden command would ship. It uses each flag's own help line and the TOML encoder. The library was not tried: it would add a dependency, and cover only the commands. |

The generator fails for a flag or a setting without a description. Its first run found two such keys, both in the genesis's `[vault]`.

The tutorial's output comes from runs on one shared core. There a worker made an epoch later, 11.9 s instead of 4.4 s, because it took CPU time from
everything else. The tutorial therefore promises no gain from a worker on the same machine.

## A limit whose reason left the manual

A proposal below somebody else's wrong claim risks no bond, because it is orphaned instead of convicted.
The second cause of [`proposal_limit`](../docs/concepts/protocol.md#submissions) keeps such proposals from exhausting a replica. It requires
a proposer to back every pending ancestor, and an attacker that does so forfeits its bond.

## A newcomer's test

A model that had only the manual and the program set up three hosts in network namespaces, added two workers, configured the archive, destroyed all three
data directories and restored them. Every step succeeded at the first attempt. It used stand-ins for SSH and systemd, so neither was tested. Nobody repeated the test
after these corrections.

| Where it was misled | Correction |
|---|---|
| After the restore, `timeline` called an epoch on time that was 56 s late | The sentence now says that the epoch was sealed before the records began. The dashboard's heading still says "On time" above it |
| Its workers got no task in a dispute with one proof | The runbook says why |
| The restore seemed stalled for one window | The runbook has that wait as a step, and a step that deletes the copies |
| No procedure had a trial dispute on a real deployment | Added |
| Replicas without data only said that they were waiting | The message names the restore |
| A rehearsal's report tells how to start the replicas | The runbook says to ignore that |
| Smaller gaps: the trial's flags, the rollup port's schemes, and 0 executor slots | Added |
| "On time" above a phase with a delay of 1.0 s | Unchanged: an epoch is late from 2 s on, as the concept page says |
| `claims` does not sort by epoch | Unchanged: its pages follow the order of arrival |
