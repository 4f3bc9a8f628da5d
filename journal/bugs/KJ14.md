# KJ14: one run with 7,000 pipelining connections did not finish

**Found by** a model that read [bonded-floods.md](../bonded-floods.md). The run was of an intermediate build, and its logs are lost.

**Attempt.** The mix is now `pipelined-correct-claims` of `arbiter-bench search`. It ran four times on ten cores and four times
on six, with `--replica-processors 10 --load-processors 6 --proof-cost 100ms`, which saturates both.

**Result.** All eight runs finished, in 26 to 51 s with their set-up, and had no violation. Honest acknowledgements took up to
724 ms, and a replica up to 527 MB. The hang did not show, which doesn't prove that it can't. The product is unchanged.
