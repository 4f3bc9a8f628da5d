# `audit` reported an outage as a missing certificate

**Found.** A model that tested the system noted it as a lead, and a Go test reproduced it.
After one read of roots had timed out, the report named a certified root as uncertified.

**Cause.** The client retries in an outage as it does for a withheld certificate, so both ended in the same timeout.

**Fix.** After the timeout, the audit reads the summary, which waits for the outage to end, and then reads the roots again.
An outage that outlasts `--timeout` makes the audit incomplete.

**Test.** `TestOutageIsNotAMissingCertificate` fails without the fix.

**Cost and limits.** A withheld certificate takes 5 s longer to report. A second outage that covers the whole retry is
still misreported.
