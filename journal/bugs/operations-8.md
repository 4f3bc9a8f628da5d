# A replacement appointed a stolen sequencer key

A model that tested the operator's tools found it.

- **Cause:** The rotation depended on the admin key being current.
- **Fix:** Each removal of a sealing instance generates a key. An addition refuses an admin key that no instance has.
- **Test:** `TestDraftNeverAppointsAnOutdatedAdminKeyAsSequencer`.
- **Cost and limits:** None known.
