# A benchmark could deposit unpaid bonds in a real deployment

**Found.** A model that reviewed the documents found it.

**Cause.** `arbiter-bench run --deployment DIR` used the custodian's key of any directory. Only the manual warned.

**Fix.** It refuses a directory without the file `no-real-funds`. `init` doesn't write it, because `init` can't know
what a deployment will hold.

**Test.** `TestAttachRefusesADeploymentThatMayHoldFunds`.

**Cost.** A script that benchmarks its own deployment must create that file.
