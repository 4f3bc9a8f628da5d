#!/usr/bin/env python3
"""The audit's first VIOLATION line names the first wrong epoch (J23), from which the runbook takes the denial and the anchor.

Epochs 1 and 2 are correct, and epoch 3 resolves to a wrong root. The relayer is down, so epoch 1 has not reached L1.
With --control the deployment has no L1.
"""

import re

from lib.connectors import decrypt_keystore
from lib.harness import wait_until
from lib.reports import check_condition, corrupt_checkpoints
from lib.restore import IS_CONTROL, CustodianDeployment, VaultDeployment, run_reproduction


def run_case():
    with (CustodianDeployment if IS_CONTROL else VaultDeployment)("--window 1s") as deployment:
        deployment.seal_epochs(2)
        deployment.start_services("proposer-1")
        deployment.check_roots(2)
        deployment.stop_services("proposer-1")
        deployment.seal_epochs(3)
        deployment.propose_claim(
            decrypt_keystore(deployment.directory / "proposer-1/key.json"),
            deployment.call_arbiter("getRoot", "0x2")["claimId"],
            corrupt_checkpoints(deployment.get_checkpoints(3), 1),
        )
        deployment.wait_for_counter("resolvedEpoch", 3)
        if not IS_CONTROL:
            wait_until(lambda: "roots_delayed" in str(deployment.call_arbiter("getL1Status")), "the problem roots_delayed", 60)
        output = deployment.run_audit()[1]
        violations = [" ".join(line.split()) for line in output.splitlines() if line.startswith("VIOLATION")]
        check_condition(violations, output)
        return bool(re.search(r"\bepoch 3\b", violations[0])), "the first VIOLATION line names epoch 3", violations[0]


run_reproduction(run_case)
