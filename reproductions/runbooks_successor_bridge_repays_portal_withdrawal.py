#!/usr/bin/env python3
"""`bridge import --from-network` must refuse a deployment that pays through a portal, whose list of releases is empty (G10, G1).

The portal pays a withdrawal. The operator then follows "Recover from a wrong root" in bridge.md as printed, to which governance.md sends
every deployment. With --control the first deployment has no L1, and its bridge pays.
"""

import contextlib

from lib.connectors import PortalDeployment
from lib.reports import Identity, check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN, SuccessorMixin, claim_withdrawal, get_anchor_flags, move_chain, pay_withdrawal

VALUE = 10**16


class Successor(SuccessorMixin, CustodianDeployment):
    pass


def pay_through_portal(deployment):
    target = Identity().address
    transaction_hash = deployment.start_withdrawal(VALUE, target)["transactionHash"]
    deployment.check_command("l1", "finalize", "--keystore", "admin/user.json", transaction_hash)
    check_condition(deployment.l1.get_balance(target) == VALUE, "the portal has not paid")
    return transaction_hash, target


def run_case():
    flags = "--window 1s --epoch-interval 2s"
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(CustodianDeployment(flags) if IS_CONTROL else PortalDeployment(flags, withdrawal_delay="2s"))
        old.start_services("rollup-1", "proposer-1", "bridge-1" if IS_CONTROL else "relayer-1")
        old.wait_until_ready("rollup-1")
        withdrawal_hash, _ = pay_withdrawal(old) if IS_CONTROL else pay_through_portal(old)

        new = stack.enter_context(Successor(f"{flags} {get_anchor_flags(old)}"))
        move_chain(old, new)
        new.start_services("proposer-1", "bridge-1")
        old.check_command("bridge", "deny", *GUARDIAN, "--all")
        imported = new.run_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
        expected = "the import refuses, or the successor does not release the paid withdrawal"
        if imported.returncode != 0:
            return True, expected, f"the import refused: {imported.stderr.strip()}"
        new.wait_until_ready("bridge-1")
        is_released, output = claim_withdrawal(new, withdrawal_hash)
        return not is_released, expected, f"{' '.join(imported.stdout.split())}; second claim: {output}"


run_reproduction(run_case)
