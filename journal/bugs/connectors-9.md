# `withdrawal start` accepted a target that rejects contracts

A model that tested the connectors found it.

- **Symptom:** It withdrew 1 ETH to a target that requires `msg.sender == tx.origin`, which the portal can never pay.
- **Cause:** The simulation had the portal as the transaction's sender.
- **Fix:** A second simulation overrides the portal's code with a forwarder, and calls that from a random account with
  the withdrawal's gas limit. The target's own calls of the portal still reach the original code. The command also
  refuses a node whose head is a minute old, which can lack the target's code.
- **Test:** `TestTargetIsSimulatedInATransactionOfAnotherAccountThanThePortal`.
- **Cost and limits:** Three more L1 requests, and no start through a lagging L1 node. A target can still change its
  behaviour after the start.
