# A moved replica put two of three voters on one host

A model that tested the operator's tools found it.

- **Cause:** Only a host replacement checked the layout.
- **Fix:** Every change refuses a majority on a minority of the hosts. If the loss of one host would stop a service, the
  steps and `audit` say so.
- **Test:** `TestMovedReplicaGivesNoHostAMajority`.
- **Cost and limits:** A fifth voter needs a fourth rollup node first.
