# A fleet that is slow everywhere proves some jobs twice

**Found.** The [fourth review](../fleet-fourth-review.md) introduced it with the saved time, and the [fifth](../fleet-fifth-review.md) listed it.
It is open, and reproduced in a simulation only.

**Cause.** At 40% of their speed, 77 slots finish none of an epoch's 60 jobs within P. The executors then interrupt their leaves to prove one job
again, as they must if the workers only report progress. 120 jobs take 92.2 s and 342 s of extra CPU time, against 82.9 s and 55 s before.

**Why it is open.** The planner has no evidence that tells the two cases apart in time. Both reviews list the changes that were tried. Each
missed the former limits, weakened `delay_bound`, or needed a longer window.

**Test.** `TestFleetThatIsSlowEverywhereRepeatsNoTask` is the expected failure. `TestRequiredJobsOfASlowFleetLoseAtMostTheExecutorsSlots` keeps the
cost from growing.
