# A snapshot attempt that could not succeed stopped sealing

A model that checked histories found it. A host returned far behind while another was down, and no epoch was sealed for 30 s.

**Cause.** A snapshot needs a majority of the other members. The node waited for the dead one, and executed nothing meanwhile.

**Fix.** An attempt starts, and continues with the next source, only if that majority answers within 2 s. The case then
sealed after 3.3 s.

**Test.** `TestNoSnapshotIsAttemptedWithoutAMajorityOfTheOtherMembers`.
It fails without the probe before an attempt.

**Cost.** One round trip for each attempt.
