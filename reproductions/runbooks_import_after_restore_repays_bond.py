#!/usr/bin/env python3
"""A bond is paid once (C17), also across step 7 of the restore in backup.md, while a bridge's record has its payout.

The bridge pays a withdrawn bond, and is unreachable during the restore, which therefore pauses releases. When it returns, the guardian
imports from it and resumes. With --control the restore gets its record.
"""

import contextlib

from lib.reports import BOND, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN


def run_case():
    with CustodianDeployment("--window 1s") as deployment:
        paid, other = deployment.create_bonded_identity(), deployment.create_bonded_identity()
        deployment.save_backup()
        deployment.withdraw_bond(paid)
        deployment.start_services("bridge-1")
        deployment.wait_until_ready("bridge-1")
        deployment.wait_for_record()
        check_condition(int(deployment.call_bridge("getBalance", paid.address), 16) == BOND, "the bridge has not paid the bond")
        deployment.stop_all()

        check_condition(deployment.run_restore(*(deployment.copy_record() if IS_CONTROL else ("--no-bridge",))).returncode == 0, "the restore failed")
        deployment.start_replicas()
        expected = "the import refuses a record with a payout that the arbiter lacks, or payout 1 keeps its recipient and is that account's only one"
        imported = deployment.run_command("bridge", "import", *GUARDIAN, "--from-bridge", "bridge-1/config.toml")
        if imported.returncode != 0:
            return True, expected, f"the import refused: {imported.stderr.strip()}"
        deployment.check_command("bridge", "resume", *GUARDIAN)
        deployment.withdraw_bond(other)
        with contextlib.suppress(OSError):
            deployment.withdraw_bond(paid)
        numbers = [int(payout["number"], 16) for payout in deployment.list_items("getPayouts") if payout["recipient"] == paid.address]
        return numbers == [1], expected, f"the bridge paid the account as payout 1, and the arbiter lists it in the payouts {numbers}"


run_reproduction(run_case)
