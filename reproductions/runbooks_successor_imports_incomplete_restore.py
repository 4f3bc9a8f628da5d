#!/usr/bin/env python3
"""`bridge import --from-network` must refuse a deployment that a restore has marked as incomplete (G10, J21).

The bridge pays a withdrawal, and is unreachable during a restore, which therefore pauses releases. The operator then moves to a successor.
With --control the restore gets the bridge's record.
"""

from lib.reports import check_condition
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction
from lib.runbooks import GUARDIAN, SuccessorMixin, claim_withdrawal, get_anchor_flags, get_control, move_chain, pay_withdrawal

FLAGS = "--window 1s --epoch-interval 1s"


class Successor(SuccessorMixin, CustodianDeployment):
    pass


def run_case():
    with CustodianDeployment(FLAGS) as old:
        old.start_services("rollup-1", "proposer-1", "bridge-1")
        old.wait_for_counter("resolvedEpoch", 1)
        old.save_backup()
        withdrawal_hash, _ = pay_withdrawal(old)
        anchor_flags = get_anchor_flags(old)
        old.stop_all()
        check_condition(old.run_restore(*(old.copy_record() if IS_CONTROL else ("--no-bridge",))).returncode == 0, "the restore failed")
        old.start_replicas()

        new = old.enter_context(Successor(f"{FLAGS} {anchor_flags}"))
        move_chain(old, new)
        new.start_services("proposer-1", "bridge-1")
        old.check_command("bridge", "deny", *GUARDIAN, "--all")
        imported = new.run_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
        expected = "the import refuses, or the successor does not release the paid withdrawal"
        if imported.returncode != 0:
            return True, expected, f"the import refused: {imported.stderr.strip()}"
        new.wait_until_ready("bridge-1")
        is_released, output = claim_withdrawal(new, withdrawal_hash, timeout_s=20)
        return not is_released, expected, f"the source has {get_control(old)}; {' '.join(imported.stdout.split())}; second claim: {output}"


run_reproduction(run_case)
