# A restore cancelled a change that had taken effect

A model that tested the restore found it. After the backup, a sequencer rotation took effect and a monitor's key was
revoked. A restore from both files exited 0 with the rotation cancelled, and no epoch was sealed again.

**Cause.** A signed file has no time. All files were replayed at one instant, so the change was still pending at the
revocation.

**Fix.** `governance submit` and `apply` save the timed history in `operator-record.json`, so the plain case needs no
decision. For bare files whose order matters, the restore stops and names the two flags `--applied N` and `--pending N`.
The same holds if a pending change would replace keys that a revocation appoints. A refusal without those flags would
have made operators omit the revocation.

**Test.** `TestRestoreRequiresTheOrderOfAChangeAndARevocation`.

**Cost.** One more run of the command in the ambiguous case. The restore believes the flags.
