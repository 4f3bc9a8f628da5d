# Flags read a leading zero as octal, and refused days

A model that tested the commands of outside users found both.

**Symptom.** `roots --block 061` printed the root for block 49, so a zero-padded block could be reported as final early.
`--timeout 8d` was refused, although the manual gives `7d` as a duration.

**Cause.** Those flags used the parsers of the command-line library.

**Fix.** Every command's integer and duration flags get the project's parsers when it starts. Hexadecimal numbers still work.

**Test.** `TestNumberFlagsAreDecimalAndDurationsHaveDays`.

**Cost.** A script that relied on octal needs the prefix `0o`. A negative duration is now a usage error.

Checking the fix showed that the refusal of repeated flags had replaced each flag's own validator, so `--limit 0` was accepted.
Both checks now run (`TestFlagKeepsItsOwnValidator`).
