#!/usr/bin/env python3
"""Step 2 of "Recover from a wrong root" must deny the wrong epoch, so that earlier epochs pay again (G7).

A wrong root resolves, the voters refuse to certify it, and a monitor pauses the bridge. The guardian then runs the
runbook's `bridge deny --epoch --root` and `bridge resume`. With --control the denied root is correct, and so certified.
"""

import time

from lib.reports import ROLLUP_NODES, Identity
from lib.withdrawals import BRIDGES, HostsDeployment, resolve_wrong_root, run_reproduction, wait_until

GUARDIAN = ("--keystore", "admin/guardian.json")


def check_denial(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, *BRIDGES, "proposer-1", "monitor-1")
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 1000)
        deployment.wait_for_hold(withdrawal["epoch"] + 1)
        if is_control:
            epoch = withdrawal["epoch"] + 1
            root = deployment.call_arbiter("getRoot", hex(epoch))["root"]
            deployment.check_command("bridge", "pause", *GUARDIAN)
        else:
            epoch, root = resolve_wrong_root(deployment)
        wait_until(lambda: deployment.call_arbiter("getSummary")["bridge"]["paused"], "the pause", 30)

        denial = deployment.run_command("bridge", "deny", *GUARDIAN, "--epoch", str(epoch), "--root", root, "--timeout", "30s")
        deployment.check_command("bridge", "resume", *GUARDIAN)
        time.sleep(6)  # A monitor pauses again within this time unless the wrong root is denied.
        claim = deployment.run_command("withdrawal", "claim", withdrawal["hash"])
        denied_epoch = int(deployment.call_arbiter("getSummary")["bridge"]["deniedEpoch"], 16)
        return (
            denied_epoch == epoch and claim.returncode == 0,
            f"deniedEpoch is {epoch}, and the withdrawal of epoch {withdrawal['epoch']} is released",
            f"deniedEpoch is {denied_epoch}; deny exits {denial.returncode} {denial.stderr.strip()!r}; "
            f"claim exits {claim.returncode} {(claim.stdout + claim.stderr).strip()!r}",
        )


run_reproduction(check_denial)
