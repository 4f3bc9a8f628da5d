# An underfunded prover exited at its restart

A model that tested the agents and clients found it.

**Symptom.** Governance lowered the bond from 1 ETH to 0.5 ETH, a prover bonded that, and governance raised it to 2 ETH. At its
next start the prover exited with `insufficient_bond`, although an underfunded prover must keep proving.

**Cause.** `checkInitialBond` took the genesis's bond as the lowest that was ever in force.

**Fix.** Before it refuses a balance, it compares it with the bond of each applied governance action. Proposers share this check.

**Test.** `TestAgentStartsWithAnyBondThatWasOnceInForce` fails without the fix. Its first version did not, because its lowest
bond was equal to that of the genesis.

**Cost.** An agent that would otherwise exit reads the governance history once.
