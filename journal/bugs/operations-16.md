# A host replaced under its own name did not start

A model that tested the operator's tools found it.

- **Cause:** Nothing stopped the instances that had the ports.
- **Fix:** `init` writes `retired.txt` for the host, and the installer disables those instances and moves them to
  `retired`.
- **Test:** `TestInstallerStopsRetiredInstancesBeforeTheirSuccessorsStart`.
- **Cost and limits:** Their files stay on the host.
