# A log reader that exited killed the service

A model that tested the fix of reports-3 found it. Release 3 has it too.

**Symptom.** A prover whose standard error was a closed pipe died at its next record, which was the start of a dispute.

**Cause.** Go raises SIGPIPE after EPIPE on descriptors 1 and 2, even if the parent ignores that signal.

**Fix.** Every service handles SIGPIPE, and counts a failed write as a dropped record.

**Test.** `TestServiceRunsAfterItsLogReaderHasExited`.

**Cost.** A service in a shell pipeline no longer ends with its reader.
