# A keystore that was unreadable once was never read again

A model that repeated public bug reports about similar systems found it.

- **Symptom:** After a late `chown` of the new key, a rotation stopped sealing and proving.
- **Cause:** The ring recorded the modification time before it had read the file, and `chown` does not change that time.
- **Fix:** It records the time only after a success or a wrong password, and logs a repeated error once.
- **Test:** `TestRingLoadsAKeyThatWasUnreadable`.
