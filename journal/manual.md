# What belongs in the manual

## Problem

The manual had grown to 39,600 words (`wc -w docs/*.md`), and a design review by a model found it too compressed for a newcomer.
The target was 25,000. Shortening the sentences would have made it worse.

## Decision

A page keeps what its reader acts on: promises, limits, formats and runbook steps. Everything else has one other home.

| Text | Home |
|---|---|
| flags and lists of commands | `--help` |
| configuration keys | the comments that `arbiter init` writes. The manual lists only the keys that `init` omits |
| an algorithm's invariants and thresholds | the package comment, or the constant |
| fault kinds, checks, traffic and report fields | the package comments under `internal/harness` |
| comparisons with other designs and earlier rule versions | this journal |

Removing only those left 25,900 words. The rest came from repetition between pages, and from lists of result fields that the types in
`protocol` define.

## Removed and put back

- The governors' EIP-712 types. A wallet that signs an action needs the exact strings.
- The Go example. It is the repository's only one.
- The command that pauses the bridge. An operator needs it during an incident.

## A limit whose reason left the manual

A proposal below somebody else's wrong claim risks no bond, because it is orphaned instead of convicted.
The second cause of [`proposal_limit`](../docs/concepts/protocol.md#submissions) keeps such proposals from exhausting a replica. It requires
a proposer to back every pending ancestor, and an attacker that does so forfeits its bond.
