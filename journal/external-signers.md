# External signers

## The problem

Every key was a keystore with its password in the same directory, and `protocol.Signer` was a struct with
`SignDigest(digest)`: no context, no error, and `PrivateKey()` for L1 transactions. An operator of a real chain needs the
keys in an HSM or a KMS. A signature then takes about 50 ms instead of 0.05 ms, and can fail or hang.

The targets, at 50 ms a signature: a quiet epoch is at most 150 ms late, and 200 roots that resolve together reach the
bridge within 2 s. A dead signer must affect only its own service, and never Raft.

## The interface

`protocol.DigestSigner` has `Address()` and `SignDigestContext(ctx, digest)`. `*protocol.Signer` implements it, so
released Go programs compile. `client.New` treats a nil `*Signer` in `Options.Identity` as no identity, as before.

The design review proposed an interface that signs typed messages. Both backends sign only digests, so they could enforce
no policy on a type, and every message kind would have needed a method. A policy signer such as Web3Signer or op-signer
would need the typed form. It is not supported.

## Where a key is named

| Option | Result |
|---|---|
| Only `url` in `[key]` | Supported. But the address needs a request, so a voter can't start while its signer is down. The key ring of executors and sealers, the fence, `init` and `l1 signers` all work on key files, and each would need a second path. |
| A reference file, `{address, url}` in place of the keystore | Chosen for `init`. All of that code works unchanged, because it already read `address` from the JSON without decrypting. It is also the address cache. |

The address of a URL comes from two probe signatures: each recovers to two candidates, and only the real key is in both
pairs. That replaced two public-key readers (`CKA_EC_POINT`, with its two encodings, and `GetPublicKey`), needs only
`kms:Sign`, and rejects a P-256 key. Each later signature is recovered and compared with the address, which yields the
recovery ID. Then s is normalized.

## What assumed a local key

- **Deterministic signatures.** The client remembered unanswered submissions by signature, so a second signature of one
  submission would have turned `outcome_unknown` into a final rejection. It now uses the submission's ID. Governance files
  deduplicated by signature bytes, and now by governor. The external key also caches 4,096 signatures, so a repeated
  transaction keeps its hash and an outside prover signs once per connection, not once per call.
- **A ping signed.** A voter's answer to a lagging peer's ping contains a signed proof. It is now requested in the
  background, and the answer omits it until then.
- **Every handshake signed twice.** The first version failed the dial if the signer failed. That would have blinded a
  monitor, and stopped a rollup node's reads of the rules and revocations. Authentication gives only priority,
  so the client now connects anonymously, and closes those connections when the signer returns. Authenticating
  an open connection later was rejected, because a subscription's connection can make no calls.
- **Dials to a stopped replica signed.** The KMS log of the first end-to-end run showed 5 to 10 signatures a second from
  each of several services while one voter was stopped: each refused dial signed a new credential. An unsent credential is
  now reused.
- **Any reader of old roots makes voters sign.** With one queue, a reader of the history would delay new roots. Requested
  roots get at most 32 of the key's 64 concurrent requests. Such reads still cost KMS requests, up to 640 a second for each
  voter at 50 ms, once they miss the cache of 8,192 roots. The [review](signers-and-state-files-review.md) replaced that
  with stored signatures and a quota.
- **A wrong PIN.** A probe every second, or a restart loop, would lock a token. A process tries a rejected PIN once, and
  never logs in while `CKF_USER_PIN_FINAL_TRY` is set. No test covers that flag.

A hung PKCS#11 call can't be canceled. It keeps one of the 64 slots and its thread, and the caller gets a timeout after 5 s.

## Measurements

`go test ./e2e -run '^$' -bench SignerLatency -benchtime 1x -count 3`: three voters, a rollup node, a proposer and a bridge
as processes, with the observer and local-kms, on 3 cores of an AMD EPYC whose other cores were busy. The three keystore
runs came before the three KMS runs; they did not alternate. Quiet figures are medians of 11 epochs, without the window.

| ms, in three runs | Keystores | KMS at 50 ms | Limit at 50 ms |
|---|---|---|---|
| Quiet epoch, seal to bridge | 11, 12, 11 (worst 74) | 113, 112, 111 (worst 128) | 100: proposal, certificate |
| Quiet epoch, last block to bridge | 12, 14, 12 (worst 77) | 165, 164, 164 (worst 182) | 150: also the seal |
| 200 roots, first resolution to bridge | 112, 110, 107 | 774, 785, 830 | 650: 13 rounds of 16 |

The 150 ms target is met from the seal, and missed by 14 ms from the last block, where three signatures in sequence are
already 150 ms. Voters could sign a root before it resolves and hold the signature back, which would save 50 ms. That was
not built: a signature of an unresolved root would then exist, and the root check rests on there being none.

Signing the burst one root at a time would take 10 s. A voter signs one chunk at a time for every two processors, so more
processors shorten the burst.

## Failures along the way

- The newest AWS SDK could not be fetched, because one of its modules was not served. `go.mod` has `config` 1.33.26.
- local-kms's program listens on every interface. The tests serve its handlers on loopback instead, which also lets them
  add a delay or a hang.
- `TestHungSignersStopOnlyCertificates` failed one run in five at first. Its signer ignored the context and was never
  released, so it held both request slots for good. The real key returns after 5 s, and the test now releases it.

## Known limits

- After a change of the signers, a certificate waits up to 300 ms for a majority of each earlier set that is reachable. A
  reachable voter with a dead signer counts as one that can sign.
- `arbiter status` doesn't show a voter's signer. Its `/readyz` on `metrics_listen` and its metrics do.

## Requesting a root's signature during its window

A quiet epoch had three signatures in sequence: the seal, the proposal and the certificate. It missed 150 ms from the last block.

| Option | Result |
|---|---|
| The proposer signs before the seal | Not built. It reads ahead every 500 ms, and the seal follows the last block by 50 ms. It would need a long poll, which op-node lacks. |
| The voter signs during the window, and stores the signature | Not built. That is a second place from which a root's signature could be served. |
| **The voter requests the signature during the window, and discards it** | Chosen. The external key's cache then answers the usual request, which is still made only after the resolution and the root check. |

The objection above was that a signature of an unresolved root would exist. It now does, in the voter's memory, where whoever can read it
can also call the signer. It is requested only for the single pending child of the confirmed claim, and only if the voter's own rollup
node has computed that root. A disputed epoch, and each of a burst but the first, is signed as before.

The same benchmark on 4 cores of the shared machine, with the two binaries in turn:

| ms, in three runs | Before | After | Keystores, one run |
|---|---|---|---|
| Quiet epoch, seal to bridge | 113, 111, 113 (worst 120) | 62, 61, 62 (worst 66) | 10 |
| Quiet epoch, last block to bridge | 165, 163, 164 (worst 171) | 114, 113, 115 (worst 123) | 10 |
| 200 roots, first resolution to bridge | 466, 527, 520 | 430, 442, 528 | 104 |
