# Unused bonded identities in many networks delay an agent's handshake

**Found.** A model that reviewed handshake floods computed it. It is open, and reproduced in a unit test only.

**Symptom.** An agent's second connection waits behind the handshakes of 250 new identities, each in its own network.

**Cause.** The queue ranks by the usage of the identity and of its network. Each attacker has less of both than the agent.

**Why it is open.** Such an attacker has proved exactly what a new outside prover has, a bond, so no ranking separates
them. It pays one bond and one network for each position in the queue. Vanguards and the private listener don't use it.

**Test.** `TestUnusedBondedIdentitiesWithOwnNetworksDoNotDelayAnAgent` is the expected failure.
