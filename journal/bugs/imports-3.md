# imports-3: `init` refused the name of a host that gets no replica

A model that tested the fix of [leads-3](leads-3.md) found this regression.

- **Symptom:** `init --hosts alpha,beta,gamma,prover-1 --replicas 3` failed, although `prover-1` gets no public certificate.
- **Cause:** The check ran on all hosts, before the instances were placed.
- **Fix:** It runs on the host of each placed replica. Adding a replica to such a host later is still refused.
- **Test:** `TestHostWithoutAReplicaMayBeNamedLikeAnInstance`.
- **Cost:** None.
