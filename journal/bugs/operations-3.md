# Two of five hosts certified a root

A model that tested the operator's tools found it.

- **Cause:** `SetHosts` kept three voters.
- **Fix:** Each host gets a voter. `init` refuses a layout in which a minority of the hosts has a majority of the
  replicas or rollup nodes, and `audit` reports one.
- **Test:** `TestMinorityOfFiveHostsHasNoMajority`.
- **Cost and limits:** Further machines need `--executor-hosts`.
