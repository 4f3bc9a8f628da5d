# A pause counts only by its effect

## Problem

A current portal is paused under an identifier: its lockbox, or itself if it has none. `PortalGuardian` stored the whole pause call.
In a trial with portal 7.13, the lockbox changed. `l1 pause` then paused the old identifier and exited with status 0, `paused()` stayed
false, and the monitor stayed ready, because its readiness was "`eth_estimateGas` does not revert". A wrong root would have been paid.

On a stock chain no monitor could pause at all (KD14), while `arbiter_monitor_can_pause` was 1: it described only the bridge.

A test with doubles of those contracts reproduced the first fault before the fix: an idle round returned no error.

## Where the identifier comes from

| option | result |
|---|---|
| the pauser passes it as an argument | Rejected. A stolen monitor key could pause every chain of the SuperchainConfig, and `pause(string)` would change for deployed guardians. |
| keep storing it, and detect a stale one | Needed anyway, because only a new initialization of the SuperchainConfig replaces a guardian. Alone, it leaves no pause from the upgrade until the owner acts. |
| the guardian reads it from the portal, and requires `paused()` afterwards | Chosen for new guardians. |

`pauseTarget()` and `pauseData()` became computed getters with the old signatures, so the Go code treats both generations alike. It
differs in one place: the repair clears a new guardian's custom call, and stores the current call in an old one.

## Simulating the effect

| option | result |
|---|---|
| `eth_simulateV1` with two calls | Not tried. It is a second optional method to depend on, while withdrawals already need state overrides. |
| Multicall3 | The pause would come from the wrong sender. |
| compare the stored identifier with the lockbox | It repeats the assumption that failed. `status` uses it, because replicas read L1 every block and should need no overrides. |
| `eth_call` with `PauseProbe`'s creation code installed at the monitor's own address | Chosen. The sender is right, and the portal itself answers. |

A node that ignores overrides would run no code and succeed. Creation code returns the runtime code, so an empty result means
"unknown". The monitor is then not ready, but still sends a real pause.

## Deputies

A module has one deputy, and a Safe has any number of modules. A monitor finds its own with `getModulesPaginated`, so nothing is configured.
Rejected: `PortalGuardian` as a Safe module. A Safe module can make any call, and a chain's governance has audited the stock one.

The first design simulated the real signed call every 15 s. Anyone can submit that signature, so it would have handed the L1
provider the right to pause the chain. Options:

| option | result |
|---|---|
| run the probe at the module's address, and call the Safe | It skips the module's code, so a wrong EIP-712 domain or SuperchainConfig passes. |
| override the `ecrecover` precompile | It depends on the node. |
| override the module's `deputy` with a temporary key | Chosen. The slot is found by comparing storage with the deputy's address, so no layout is assumed. |

For the same reason the nonce is the lowest unused one of a fixed sequence. Random nonces would leave one valid signature for every
replaced transaction. One remains if two monitors race, and the manual says so.

A deputy can't extend a pause, and an expired pause blocks the next until the guardian calls `unpause`. The monitor is then not ready,
and `pause_expiring` fires two weeks earlier. That problem used to be reported only for a `PortalGuardian`.

## Costs

One run against the doubles, with the Amsterdam rules:

| | `PortalGuardian` | deputy |
|---|---|---|
| gas of a pause | 161,819 | 264,630 |
| requests of an idle round, every 15 s | 17 | 22 |
| requests of the round that sends | 20 | 26 |
| requests of a round while paused for a reason: the first in a block; each other | 17; 1 | 12; 1 |

At 200 ms a request, a pause thus leaves after about 4-5 s, against a portal's delay of days. A round with a reason waits out a
provider's quota. `apply` now keeps 3,000,000 gas on each monitor, because ten pauses of a deputy exceed the former 2,000,000.

## Wrong guesses and failed runs

- The quota wait was first put inside every round. A test that refuses each broadcast as "limit exceeded" then hung for its 3 minutes,
  because it calls rounds without the poller's timeout. The wait now comes with that timeout.
- A harmless change of the lockbox raises no alert, only a log record. An alert would need an acknowledgement, and the only place for
  one on L1 is a new game implementation: a multisignature transaction with no function.

## Limit

If a future portal derives its identifier differently, an owner's correct `setPauseCall(pause(other))` looks stale to `status`, and
`l1 deploy` would replace it. The monitors' simulation would then fail, so the mistake is not silent.

## What was read

The doubles follow public copies of `DeputyPauseModule` 2.1.0, `SuperchainConfig` 2.4.1, `AnchorStateRegistry` 3.3.0 and a fork's
`OptimismPortal2` 5.11.0. None of those contracts ran. Version 1 of the module has no identifier and is installed in another Safe, so it is
not supported. `WithdrawalHeld` has the withdrawal's hash first in 5.11.0, and second in the notes on 7.13, so the code accepts both.

## The test that the deputies' tests replaced

A second model compared them with `TestMonitorPausesAPortalWhoseGuardianIsNoPortalGuardian` of 869c424, an expected failure. That test ran
a round with a reason to pause, on portal 3.10.0, with another plain account as the guardian. Its replacements cover more for a Safe, but
had that guardian only in an idle round, and only on the current portal's double. No monitor can ever pause such a portal, so what can
be required is that it says so and sends nothing. `TestMonitorReportsThatItCannotPauseForAnotherPlainGuardian` now does, on both portals.
It passed at once.
