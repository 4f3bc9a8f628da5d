# Where the time goes with workers

## Questions that need other machines

1. Does the scheduler keep its targets with 1,000 real worker processes? Their reports alone take several cores, and a starved machine says
   nothing about time. One idle machine with 32 cores answers that.
2. Do 16 workers compute at full size, or do they wait for data? One machine has neither 133 cores nor 19 links. Three hosts, 16 workers and one
   machine for the attack are the smallest cluster that repeats the measurement of 869c424.
