#!/usr/bin/env python3
"""A deployment that continues a chain must release nothing before `bridge import`, so no withdrawal is paid twice (G10, G1).

The old deployment pays a withdrawal. A new one continues the chain by steps 3 to 5 of "Recover from a wrong root", with
the block and the root that `arbiter roots 0` shows, as if epoch 1 were the wrong one. --control anchors at epoch 1.
"""

import json
import shutil

from lib.reports import ROLLUP_NODES, Identity
from lib.withdrawals import BLOCKS_PER_EPOCH, HostsDeployment, run_reproduction

GUARDIAN, VALUE = ("--keystore", "admin/guardian.json"), 1000


def check_single_payment(is_control):
    expected = f"the target's balances on both deployments total {VALUE}"
    with HostsDeployment() as old:
        old.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        target = Identity().address
        withdrawal = old.start_withdrawal(old.user, target, VALUE)
        old.check_command("withdrawal", "claim", "--wait", "--timeout", "50s", withdrawal["hash"])
        anchor_epoch = 1 if is_control else 0
        anchor_root = json.loads(old.check_command("roots", "--json", str(anchor_epoch)))["root"]

        new = HostsDeployment(
            f"--anchor-block {anchor_epoch * BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {old.directory}/rollup-1/config.toml",
            hosts="127.0.0.5,127.0.0.6,127.0.0.7",
        )
        try:
            old.enter_context(new)
        except SystemExit as error:
            if is_control or not str(error).startswith("arbiter init:"):
                raise
            return True, expected, f"the anchor is refused: {error}"
        old.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.move(old.get_data_directory(name), new.get_data_directory(name))
        new.start_and_wait(*ROLLUP_NODES, "proposer-1")
        new.start_services("bridge-1")
        old.check_command("bridge", "deny", *GUARDIAN, "--all")
        imported = new.run_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
        new.wait_for_hold(withdrawal["epoch"], ["bridge-1"])
        claim = new.run_command("withdrawal", "claim", withdrawal["hash"])
        balances = [deployment.get_bridge_balance("bridge-1", target) for deployment in (old, new)]
        return (
            sum(balances) == VALUE,
            expected,
            f"balances {balances}; import exits {imported.returncode} {imported.stderr.strip()[-150:]!r}; "
            f"second claim: {(claim.stdout + claim.stderr).strip()!r}",
        )


run_reproduction(check_single_payment)
