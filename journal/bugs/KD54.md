# KD54: a rejected submission can take effect later

**Found by** reading the documents, and reproduced by a model that tested the tournament. What remains of KD42 has the same cause.

**Symptom.** A withdrawal for the next account version got `stale_version`. After a deposit, a copy of it unbonded the account.
A delayed proposal likewise acts once the cause of its rejection has passed.

**Cause.** A submission signs no time, and a rejection is not stored.

**No rule can fix it.** Let a deposit take an account from version v to any other version w. Before it, a withdrawal for w is
rejected, which changes nothing. After it, the state is the same as if that withdrawal had never been sent, and `withdrawal`
promises that the owner's signature over w is accepted. A released client's signature has the same bytes as the rejected one.
The same holds for a proposal that is rejected before its bond arrives. So each way to refuse the late copy fails:

| Change | Why it fails |
|---|---|
| Store rejections | "A rejection changes nothing" is a promise, and junk would become replicated writes. A client could no longer repeat a proposal after `epoch_not_sealed`. A copy that is held back before any replica sees it still acts. |
| Raise the version by a large, irregular step | This was tried under rule version 4. It only makes w harder to guess, and does nothing for other submissions. A program that counts versions, as the fault runs' model does, gets a wrong one after the first deposit, and could never withdraw. |
| A mandatory signed expiry | It changes the signed types, so every released client stops working. |
| An optional one | It leaves every released client exposed, and only bounds the time for the others. |

The bundled clients sign only the version that they have just read, and a withdrawal pays only its signer.

**Tests.** `reproductions/tournament_rejected_withdrawal_takes_effect_later.py` and
`TestDelayedCopyHasNoEffectAfterTheRejectedRetryOfAnotherClient`, which are expected to fail.

**Closed** in rule version 5 by another answer, not by refusing the late copy: see [final-rejections.md](../final-rejections.md).
