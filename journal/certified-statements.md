# Certificates for payouts and for the end of a pause

## The problem

A bridge read deposits and payouts from all of `arbiter_urls`, and took what a majority listed. If no majority answered in 5 s,
it took what all answering replicas listed, even one. So a faulty replica that was alone with a bridge for 5 s could have it
credit any payout, up to the funds in custody. The same fallback let that replica end a pause, and hide a release for good.
Two host names of one replica did the same without the wait.

## Options

| option | verdict |
|---|---|
| Drop the fallback, and keep the vote | Replicas that are lost but still listed then block every payout. It also leaves the two names |
| The vault's `Payouts` certificate for a custodian too, as [quorum-reader.md](quorum-reader.md) planned | It needs a stored hash for every prefix, and so a rewrite of the lists when the rule version rises. Its chains omit the deposits' IDs and signatures and all sequence numbers. One replica could still damage a signature, which blocks the payouts for good, or a sequence, which breaks a restore. So the vote would have stayed beside it |
| Each replica signs its own answer | A non-voting replica has no signer, and a bridge that reaches one replica gets no majority |
| **The voters sign a statement about a page, with the reader's nonce** | Chosen |

A statement covers every field, needs no stored state, and serves deposits, payouts, releases and the bridge state with one
method. The rule version only shows that every voter has that method. The request names the reader's pinned signers. Without them a
replica would return the fastest majority, which after a replacement can always include a voter that the reader has not pinned.

The nonce rules out a cache. Without it, a faulty replica could repeat a payout of a cluster that a restore has replaced
under the same keys. The price is one signature of each voter for each page. A reader asks the replicas 50 ms apart, so that one
usually suffices. With a KMS, one signature covers all waiting statements: see the [review](payer-review.md).

## The end of a pause

The earlier objection was that an old "not paused" stays validly signed. The nonce, and a linearizable read at each voter,
remove it. Three policies remained:

| a certificate is needed | verdict |
|---|---|
| for every credit and every end of a hold | It would close replica-names entirely. But a mass exit would need a signature of each voter for each page, and a KMS's 20 a second, which any client can use up, would limit all withdrawals |
| never | A lone replica ends a pause, which is the only defence against a wrong root |
| **to end a recorded pause, and for a credit without a majority of the URLs** | Chosen. Both are rare |

A pause and a denial still count from a vote, or from any one replica without a majority, and never wait. A denial that arrives
with a resume is saved before the request for the certificate.

The first draft made every read of the summary fail while it was unconfirmed. Two existing tests showed that the bridge then
stopped following roots whenever two replicas disagreed and the third was down. Now only credits wait.

## What is left of the vote

`readFromMajority` and the stream's own copy are gone. `PayerReader` counts a page as a vote only if its replica reports a rule
version below 5, and the genesis has one too. That vote has no fallback, so a faulty replica gains nothing by reporting
an old version. It can go once no upgrade starts below version 5.

## Other known issues

| issue | result |
|---|---|
| lone-replica-payouts | Closed |
| replica-names | Closed for payouts, releases and the end of a pause, except through the vote above. It remains for a new pause or denial. A replica's own report of its name would not help, because a faulty one reports two |
| payouts-peer | Open. The voters don't know when a bridge's hold has ended. They could certify the unpaused time between a root and its denial, but that needs two new stored times, and a rule for each after a restore |
| withdrawals-6 | Open. The refusal protects releases that only the damaged record had, and no voter knows those |
