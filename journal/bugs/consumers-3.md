# consumers-3: `arbiter roots` failed beside an uncertified root

**Found by** a model that tested the consumers of roots. With a later root uncertified, the command printed nothing and failed at `--timeout`.

**Cause.** To fill a `--limit` above one page it read on, and a page that starts at an uncertified root waits for the certificate.

**Fix.** A later page has 5 s. Without it the list ends, and names the next epoch.

**Test.** `TestRootListJoinsPagesAndEndsAtAnUncertifiedRoot`, which also covers a limit above one page.

**Cost.** Such a list takes 5 s.
