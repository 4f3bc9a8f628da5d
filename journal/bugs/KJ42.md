# KJ42: an L1 node can raise a sender's tip

**Found by** a model that reviewed the sender. A test on geth confirmed it. It is open.

**Cause.** After an answer of "underpriced" the sender offers up to six higher tips, to replace a transaction of an earlier process. A node
that lies can broadcast the highest, which is about the base fee and within `max_fee_per_gas`.

**Considered.** Any evidence of that transaction comes from the same node, which can also invent the base fee and the competing tips. Without
the search a restarted relayer was late by up to 5 blocks ([l1-sender.md](../l1-sender.md)). A fix needs several L1 nodes for each sender.

**Test.** `TestFalseUnderpricedAnswersRaiseNoTip` is expected to fail.
