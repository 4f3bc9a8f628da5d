#!/usr/bin/env python3
"""The second release's `l1 finalize` must work on an upgraded deployment, or the changelog must tell users to upgrade it.

The operator follows "Upgrade from the second release", and the user keeps the earlier command. --control omits the relay's replacement.
"""

import os
import re
from pathlib import Path

from lib.connectors import run_reproduction
from lib.harness import build
from lib.payers import UpgradedPortalDeployment
from lib.reports import Identity


def run_case(is_control):
    changelog = Path(os.environ.get("SOURCE_DIRECTORY", "."), "CHANGELOG.md").read_text()
    if re.search(r"second\s+release's\s+`(arbiter\s+)?l1\s+finalize`", changelog):
        return True, "a payment, or an upgrade step for users", "the changelog has that step"
    with UpgradedPortalDeployment("--window 1s --epoch-interval 3s --accounts 100 --tx-per-block 1", withdrawal_delay="1s") as deployment:
        deployment.start_services("rollup-1", "proposer-1", "relayer-1")
        deployment.wait_for_relay(1)
        deployment.upgrade_services()
        if not is_control:
            deployment.check_command("l1", "deploy", "--keystore", "admin/l1-owner.json")
        target = Identity().address
        withdrawal_hash = deployment.start_withdrawal(target)
        deployment.wait_for_relay(deployment.get_counter("sealedEpoch") + 2)
        deployment.binary = build("arbiter-release-2")
        result = deployment.run_command("l1", "finalize", "--timeout", "20s", "--keystore", "admin/user.json", withdrawal_hash)
        return deployment.l1.get_balance(target) > 0, "the withdrawal is paid", f"exit status {result.returncode}: {result.stderr.splitlines()[-1]}"


run_reproduction(run_case)
