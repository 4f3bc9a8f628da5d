#!/usr/bin/env python3
"""With pinned signers, `arbiter roots --block` reports a block that does not exist as resolved, on one replica's word.

The command verifies the certificate of the epoch that the replica names, but not that this epoch covers the block.
The mock replica forwards every call, but answers arbiter_getRootForBlock for block 1. With --control, it changes nothing.
"""

from lib.clients import IS_CONTROL, ApiDeployment, MockReplica, run_reproduction
from lib.reports import Identity


def reproduce():
    proposer = Identity()
    with ApiDeployment(f"--vanguards {proposer.address}") as deployment:
        deployment.deposit_bond(proposer.address)
        deployment.seal_epochs(1)
        deployment.resolve_epoch(proposer, 1)

        def get_result(method, params):
            return deployment.call_arbiter(method, *(["0x1"] if method == "getRootForBlock" and not IS_CONTROL else params))

        result = deployment.run_command("roots", "--block", "1000", "--rpc-url", deployment.enter_context(MockReplica(get_result)).url)
        return (
            "resolved" not in result.stdout.split(),
            "block 1000 is not reported as resolved: the only certified root is that of block 8",
            f"exit status {result.returncode}: {' '.join((result.stdout + result.stderr).split())[:80]}",
        )


run_reproduction(reproduce)
