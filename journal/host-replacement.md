# Replacing a host

## The problem

At dae5c98 a lost host took 21 commands and two rounds of governors' signatures. The steps left the host's copy of the
sequencer's key in force. On L1 the retired monitor could still pause the portal, the new one could not, and the new relayer
had no gas. After a restore with new keys, the steps named the retired signers.

## Options

| Option | Outcome |
|---|---|
| Print more steps, with one combined action | Rejected. The two groups, the certificates, the bonds, the pausers and the gas alone are more than ten commands. |
| One command that replays the change that `init` has just made | Rejected. It needs a stored plan, and cannot continue after an interruption or a second `init`. |
| Compare the files with the cluster and L1 each time | Chosen. The same comparison drafts the action, drives `apply` and is what `audit` reports. |

The count is ten with two of three governors: `init`, three `install_host`, `draft`, two `sign`, `apply`, `audit` and `backup`.
Each further governor adds one. Polling `status` between two hosts would have been an eleventh, so the install script now waits
for the replica itself. Publishing `network.toml` and withdrawing an old agent's bond are not counted.

## Decisions

- **A lost host's sequencer key is replaced, not revoked.** Roles take a notice period, so a revocation would stop sealing for
  that long after every disk failure. With `--compromised` it is revoked, and the stop is the price.
- **Payments are tried once, membership changes until they succeed.** A transaction that reports a failure may still arrive. A
  second run counts the deposits that L1 has and the arbiter has not credited yet, so it does not bond twice.
- **`apply` removes only what the files list as retired.** An outdated copy of the workstation's directory must not evict members.
- **Differences fail `audit` only with `--strict`.** Its exit status has meant a violation, and scripts rely on that, whereas
  the files are ahead of the cluster during every change.
- **The key that a configuration names overrides the manifest.** Restores and rotations never updated the manifest.
