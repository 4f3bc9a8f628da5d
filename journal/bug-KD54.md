# KD54: a rejected submission can take effect later

**Found by** reading the documents, and reproduced by a model that tested the tournament. What remains of KD42 has the same cause.

**Symptom.** A withdrawal for the next account version got `stale_version`. After a deposit, a copy of it unbonded the account.
A delayed proposal likewise acts once the cause of its rejection has passed.

**Cause.** A submission signs no time, and a rejection is not stored.

**Not fixed.** The late copy has the same bytes as a submission that the same client signs at that later moment, which the rules
must accept. These ways to tell them apart were examined for rule version 4, by reading:

| Change | Why it fails |
|---|---|
| Store rejections | "A rejection changes nothing" is a promise, and junk would become replicated writes. A client could no longer repeat a proposal after `epoch_not_sealed`. A copy that is held back before any replica sees it still acts. |
| Raise the version by an unpredictable step | A replicated state machine has no secret, and a vault's depositor chooses the inputs. It breaks clients and checkers that count versions, and does nothing for other submissions. |
| A mandatory signed expiry | It changes the signed types, so every released client stops working. |
| An optional one | It leaves every released client exposed, and only bounds the time for the others. |

The bundled clients sign only the version that they have just read, and a withdrawal pays only its signer.

**Tests.** `reproductions/tournament_rejected_withdrawal_takes_effect_later.py` and
`TestDelayedCopyHasNoEffectAfterTheRejectedRetryOfAnotherClient`, which are expected to fail.
