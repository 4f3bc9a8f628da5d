# A payer's JSON record replaced that of a missing bridge

A model that tested the restore's fixes found it. With the file of a payer without a bridge key, the restore did not
pause, and a withdrawal that the missing bridge had paid was released again.

**Cause.** Each record without a signer counted for any one key.

**Fix.** A JSON record counts only for the key in its `signer`.

**Test.** `TestJSONRecordCountsOnlyForItsSigner`.

**Cost.** A restore from a file without `signer` pauses releases until `bridge resume`.
