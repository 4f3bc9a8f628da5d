# The slow-disk tests did not use the shipped election timeout

**Found.** A model that reviewed the documents and the history found it.

**Cause.** The replica tests tripled the timeout to avoid elections on a busy machine.

**Fix.** The tests of `slow_disk_test.go` that elect or hand over use the default of 500 ms again. replication-6.md
and replication-7.md have the bugs in this area.

**Test.** Those tests, with unchanged assertions.

**Cost.** None.

**Attempts and limits.** The other replica tests keep 1.5 s.
