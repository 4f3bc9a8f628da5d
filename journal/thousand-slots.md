# The fleet at 1,000 real slots

## Questions that need other machines

One machine has 32 cores and one network stack, so its large fleets only sleep. These need real cores and links:

1. With `--validity` at P = 200 s, how long after the seal is the root at the bridge if 30% of 32 workers vanish just before it?
   Three hosts, 32 workers and one machine for the measurement.
2. Do 1,000 slots keep computing through a backlog of 200 disputed epochs, with junk, when 30% of the machines, the scheduler and the
   leader are lost? 123 workers of 8 slots and the hosts' 21 are the smallest such fleet.
3. Can those 1,000 slots get the data of eight full-size epochs, so that 480 proofs take 22 s?
