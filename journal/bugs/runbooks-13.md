# The printed change of signers failed after two host replacements

A model that tested the runbooks found it. After `--replace-host` for two lost hosts, the `l1 signers` command of `init
--replace-signers` named no majority of the contracts' signers.

**Cause.** It listed the keys of the current voters, two of which had never joined.

**Fix.** It also lists the retired voters' keys. The contracts ignore a signature of anyone else.

**Test.** `TestRestoreStepsUseTheKeysOfReplacedVoters`.

**Cost.** None.
