# successors-2: an import took the successor's bridge for an old one

**Found by** a model that tested successor deployments. The successor's bridge took over the address of a stopped old one, whose release a restore
had lost. The import succeeded, and the successor paid that release again.

**Cause.** The import did not compare the genesis in a bridge's status with the old deployment's.

**Fix.** A status with another genesis counts as no answer.

**Test.** `TestImportTakesABridgeWithAnotherGenesisForASilentOne`. The original case is refused.
