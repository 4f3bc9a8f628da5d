#!/usr/bin/env python3
"""`withdrawal status` must show `claimable` for a withdrawal that a bridge pays at once (G17).

The withdrawal's hold has ended. A replica on one host and the rollup node of another then stop, so that later epochs
resolve without a certificate, as they do after a wrong root. With --control only the replica stops.
"""

import json
import time

from lib.reports import ROLLUP_NODES, Identity
from lib.withdrawals import BRIDGES, HostsDeployment, run_reproduction, wait_until


def check_state(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, *BRIDGES, "proposer-1")
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 1000)
        deployment.wait_for_hold(withdrawal["epoch"])
        deployment.terminate_services("node-1", *() if is_control else ("rollup-2",))
        later_epoch = deployment.get_counter("sealedEpoch") + 2
        wait_until(lambda: deployment.get_counter("resolvedEpoch") >= later_epoch, f"resolution of epoch {later_epoch}", 40)
        time.sleep(1)
        status = json.loads(deployment.check_command("withdrawal", "status", "--json", withdrawal["hash"]))
        claim = deployment.run_command("withdrawal", "claim", withdrawal["hash"])
        return (
            status["state"] == "claimable" and claim.returncode == 0,
            "the state is claimable, and the claim succeeds",
            f"the state is {status['state']} ({status['detail']}); the claim exits {claim.returncode} {(claim.stdout + claim.stderr).strip()!r}",
        )


run_reproduction(check_state)
