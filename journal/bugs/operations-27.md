# The installer accepted a second deployment

A model that tested the operator's tools found it.

- **Cause:** It compared only instances with equal names.
- **Fix:** It compares the first sequencer of every genesis on the host.
- **Test:** `TestInstallerRefusesASecondDeployment`.
- **Cost and limits:** None known.
