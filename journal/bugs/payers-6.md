# The upgrade steps omitted users of the earlier `l1 finalize`

A model that tested payers found it. After the relay's replacement, the second release's command waited until its timeout for
a root that was on L1.

**Cause.** That command reads the vault's relay, which the replacement stops. The changelog named only replicas and relayers.

**Fix.** The changelog has the upgrade step. The released program can't be changed, and keeping the earlier relay running would
keep its acceptance of forks.

**Test.** None: no program changed, and the earlier command still waits.

**Cost.** Users must upgrade.
