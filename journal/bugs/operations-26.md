# The installer misread `metrics_listen`

A model that tested the operator's tools found it.

- **Cause:** It parsed TOML with sed.
- **Fix:** The hidden command `arbiter list-settings` parses it.
- **Test:** `TestInstallerCompletesAnInterruptedRun`.
- **Cost and limits:** The installer needs the binary of its release.
