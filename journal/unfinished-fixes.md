# Fixes that are in the history, but not in the product

None has passed the full tests. Cherry-pick each, test it, and delete its row.

| Commits | Bugs | State |
|---|---|---|
| c59c6a0 to 7991a65 | operations-3, 5 to 10, 15 to 17, 19, 20, 24, 26, 27, KD47 | `HasOutsideVanguards` must also count `FormerSigners`. |
| 5f10bfd to 8d2e88e | KD24, KD30, KD31, KJ9, history-2 to 4, connectors-14, reports-7, a damaged pin | Reverted. No end-to-end test or linter ran, and no test was seen failing. |
| 428133c | KJ16, KJ22, KJ27, KD73 | The part for KJ16 fails `TestL1RestoreTakesLostPayoutsFromTheVault`. |
| e1c217c | dashboard-1 to 10 | Only the dashboard's tests and the type check ran. |
| f590052 | ledger-1, ledger-2 | A draft that never ran. A voter that starts alone would serve no status of its members. |
