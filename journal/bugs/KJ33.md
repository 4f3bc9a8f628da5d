# KJ33, KD55: nothing checked the relay's code

**Found by** a model that reviewed the contracts. Tests on geth confirmed it.

**Cause.** Clients check only a relay's genesis hash. `l1 deploy` also took any such relay that an existing portal's factory had for the
game type, and bound the vault to it for good. So the factory's owner could have taken every bond.

**Fix, in part.** An unbound vault gets only the relay that the command itself creates.

**Test.** `TestVaultIsNotBoundToARelayThatTheFactoryOwnerHasRegistered`.

**Remains.** The L1 owner can bind another relay by a call of its own, and `TestClientRefusesAVaultThatItsOwnerHasBoundToAnotherRelay` is expected
to fail. Comparing the deployed code proves nothing, because another constructor can add hidden signers to the storage. Only the CREATE2
address covers the constructor, and it depends on the first signers, which a restored cluster no longer knows. Without a vault, the genesis
has no L1 chain ID to compare.
