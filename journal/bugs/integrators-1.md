# integrators-1: commands trusted a stalled L1 node

**Found by** a model that tested the integrators' interfaces. With a stalled node `audit` missed a wrong root on L1 and reported false
violations of the vault. `l1 status`, `l1 signers`, `l1 claim`, `apply` and a withdrawal's state were stale too.

**Cause.** Only the services and `l1 unpause` checked the age of the latest block. `l1 deposit --wait` compared the arbiter's count with a
deposit number from a block that a reorganization could still remove.

**Fix.** The commands locate the contracts with `FindCurrentContracts`, and `GetWithdrawalState` checks the head. `--wait` takes the number
only from a finalized block. `l1 pause` checks nothing, because a lagging node can still broadcast it. `l1 deploy` must see its own
transactions included, and test chains deploy with backdated blocks, so it checks nothing either. The devnet ends its deployment with a
current block, or commands would have refused it for a second.

**Tests.** `TestOnlyL1PauseAcceptsANodeWhoseLatestBlockIsOld`, `TestWithdrawalStateIsNotReadFromANodeThatLags` and
`TestDepositHasNoNumberUntilItIsFinalized`.

**Cost and limits.** One more request. The commands fail while L1 itself has had no block for a minute, and an answer can be a minute old.
