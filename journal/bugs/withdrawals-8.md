# A restart cleared a rollup node's disagreement

A model that tested withdrawals found it. Nodes whose chain lacked a sealed transaction stopped alerting after a restart,
and sealed further epochs.

**Cause.** A start compared only the last seal, and an inputs root covers only its own epoch.

**Fix.** A start compares every seal after the resolved root if that root is the node's own, and otherwise every seal.
Disagreements with the seals and with the group are stored, and end only when a later comparison succeeds.

**Test.** `TestSoleNodeKeepsRefusingTransactionsOnAChainThatContradictsTheSeals`.

**Cost and limits.** Two more keys in `chain`. After a wrong root, a start reads all epochs, 500 a request.
