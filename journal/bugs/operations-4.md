# A repeated flag kept only its last value

A model that tested the operator's tools found it.

- **Symptom:** `--revoke A --revoke B` left A its role, and three `--governors` gave a genesis with one.
- **Cause:** The flag library replaces the value of every flag but its own slices.
- **Fix:** `cliutil.Run` gives every flag a validator that refuses a second, different value. Address lists collect
  their values.
- **Test:** `TestRepeatedFlagExtendsAList`, `TestRepeatedFlagWithOneValueMustNotDiffer`.
- **Cost and limits:** A script can no longer override a flag by repeating it. It can put the default in the flag's
  variable.
