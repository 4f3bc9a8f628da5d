# Deployments and the devnet

## Problem

`arbiter init`, `arbiter devnet`, the benchmarks, the fault runs and the end-to-end tests all need a genesis, keys,
certificates and one configuration per process. With separate set-up code, the operators' path would be the least tested.

## Decision

`internal/ops/deployment` writes the files, and `internal/ops/devnet` runs the release binary on them. Opening a devnet starts
nothing. A caller edits the real configuration files or a process's command, and starts the services that it needs.
That replaced the planned hook per role, so no process has a setting that only tests can reach.

The first devnet run passed at commit 69c45d1: three epochs in 15.6 s with a built binary. The epoch interval and the
window account for 14 s of that. The figures below are single runs on 8 cores that other work kept busy.

| Step | Time |
|---|---|
| `arbiter init`: 9 instances, 11 keystores | 0.41 s |
| `arbiter devnet` until `devnet.json` exists | 1.4 s |
| `arbiter status` | 0.04 s |
| a client command with the first replica paused | 0.79 s |
| a client command with every connection refused | 0.03 s |

## Choices made without measuring the alternative

| Question | Choice | Reason |
|---|---|---|
| Ports | A block of 100 below the ephemeral range, locked by a listener on its first port | A port from `listen(":0")` can go to an outgoing connection while its process is down. The kernel releases a listener after any crash |
| Keystore cost | scrypt with N = 4,096 for generated passwords, and 262,144 for chosen ones | 128 random bits need no stretching. The standard cost takes 256 MB, which would dominate a replica's peak RSS |
| Peak RSS | `VmHWM`, sampled before each signal | A child's `ru_maxrss` starts at its parent's, and a benchmark's driver is large |
| Certificates | Verified by role and name | Hosts can move, and the fault runs can put a proxy on every link |

## What failed

- **Durations without a unit.** We assumed that the TOML decoder always calls `UnmarshalText`. It assigns a bare integer
  directly, so `proof_cost = 20` meant 20 ns and gave no error. A unit test found it. The loader now rejects a bare
  value wherever the configuration has text.
- **Refusing secrets that all users can read**, as OpenSSH does. Container runtimes mount secrets with such modes, so it
  is now a warning.
- **Metrics always on 127.0.0.1.** Three hosts at 127.0.0.2 to 127.0.0.4 then shared one port. The test that follows the
  operations guide found it.
- **Pasted text.** Of 124 altered copies of six input files, none was misread as another value. A non-breaking space in
  an amount and a trailing space after a password were refused, and now work. An empty checkpoints file now names itself.

## Changing a deployment

The first layout put the only rollup node on the first host, so that host's loss was final. Now every service is spread,
and a lost host takes seven instances with it. Replacing them by the old guide would have meant about twenty edits of
address lists.

| Option | Outcome |
|---|---|
| Generate every file again from the manifest | Not built: it would undo an operator's own settings, such as `hold` or an external `rollup_url` |
| An overlay file with addresses, read after `config.toml` | Not built: an edit of `config.toml` would silently have no effect |
| A list of the keys that hold addresses | Not built: each new key would have to be remembered there |
| Generate the files before and after the change, and apply only the difference | Chosen. It needs no list, and a third value in the file is reported instead of overwritten |

`init` prints the remaining commands, and the test of the guide runs exactly those lines. It loses and replaces all three
hosts in 53 s on a busy machine. The old member leaves before the new one joins: the two survivors are then a majority of
both the old and the new pinned signers, so no bridge has to be restarted in the middle.

- **Wrong guess:** that `--add-node` could use the same path. A fourth pinned signer raises a bridge's majority to three
  before the new replica votes. It still changes no other file. The first version then saw every file as edited by hand at
  the next `--remove`, so the manifest now records that the replica is not listed yet.
- **A sibling of the bare duration.** The check for unquoted values compared the file with an encoding of the defaults.
  The new optional `fallback_window` is absent from that encoding, so `fallback_window = 7` would have meant 7 ns. The
  check now walks the Go type.
