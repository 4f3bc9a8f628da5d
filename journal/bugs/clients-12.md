# Paging skipped a tournament

A model that tested the clients found it.

**Symptom.** `getTournaments` omitted a tournament whose parent resolved between two pages.

**Cause.** The tournament under the resolved claim always had cursor 0.

**Fix.** Its cursor stays its parent's sequence. That comes from the stored record, because the claim in memory has none
after a restart.

**Test.** `TestTournamentKeepsItsCursorWhenItsParentResolves`.

**Cost.** One store read per chunk of a page.
