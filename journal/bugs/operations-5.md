# A new host shared another host's L1 node

A model that tested the operator's tools found it.

- **Cause:** A new instance copied the newest instance's settings.
- **Fix:** It takes the `l1_url` of its host or of all hosts. Otherwise it gets an invalid one, which the steps and
  `audit` report.
- **Test:** `TestNewHostNeverTakesAnotherHostsL1Node`.
- **Cost and limits:** A URL that all hosts have is assumed to reach a separate node on each.
