# Why 500 identities take 63 s and not 57 s

## Question for another machine

The row needs 32 cores that run nothing else, at full size. Tasks wait for a core during 5% of the slots' time, although their hosts have
idle cores ([time-after-split-proofs.md](time-after-split-proofs.md)). Are those threads runnable or asleep, and how much does cheaper junk gain?
