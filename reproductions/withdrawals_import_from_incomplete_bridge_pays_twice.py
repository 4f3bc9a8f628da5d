#!/usr/bin/env python3
"""`bridge import` must refuse a source that is known to be incomplete, so no withdrawal is paid twice (G10, G1).

The first deployment pays a withdrawal. A second one continues the chain, but is replaced by a third before its own
import. `import --from-network SECOND` refuses, and tells the guardian to "import from its bridge". The script does so.
If that is refused too, it imports from the first deployment. With --control the second one completes its import.
"""

import contextlib
import json
import shutil

from lib.reports import NODES, ROLLUP_NODES, Identity
from lib.withdrawals import BLOCKS_PER_EPOCH, HostsDeployment, run_reproduction

GUARDIAN, VALUE = ("--keystore", "admin/guardian.json"), 1000


def continue_chain(stack, previous, anchor_root, hosts):
    """Runs steps 3 and 4 of "Recover from a wrong root", and the denial of step 5."""
    deployment = stack.enter_context(
        HostsDeployment(f"--anchor-block {BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {previous.directory}/rollup-1/config.toml", hosts)
    )
    previous.terminate_services(*ROLLUP_NODES, "proposer-1")
    for name in ROLLUP_NODES:
        shutil.move(previous.get_data_directory(name), deployment.get_data_directory(name))
    deployment.start_and_wait(*ROLLUP_NODES, "proposer-1")
    deployment.start_services("bridge-1")
    previous.check_command("bridge", "deny", *GUARDIAN, "--all")
    return deployment


def check_single_payment(is_control):
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(HostsDeployment())
        first.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        target = Identity().address
        withdrawal = first.start_withdrawal(first.user, target, VALUE)
        first.check_command("withdrawal", "claim", "--wait", "--timeout", "50s", withdrawal["hash"])
        anchor_root = json.loads(first.check_command("roots", "--json", "1"))["root"]

        second = continue_chain(stack, first, anchor_root, "127.0.0.5,127.0.0.6,127.0.0.7")
        second.wait_for_hold(1, ["bridge-1"])
        if is_control:
            second.check_command("bridge", "import", *GUARDIAN, "--from-network", str(first.directory))
        third = continue_chain(stack, second, anchor_root, "127.0.0.8,127.0.0.9,127.0.0.10")
        second.terminate_services("bridge-1")

        outputs = []
        for source in (("--from-network", second.directory), ("--from-bridge", second.directory / "bridge-1/config.toml"), ("--from-network", first.directory)):
            imported = third.run_command("bridge", "import", *GUARDIAN, *map(str, source))
            outputs.append(f"import {source[0]}: {(imported.stdout + imported.stderr).strip()!r}")
            if imported.returncode == 0:
                break
        second.stop_services(*NODES)
        third.wait_for_hold(withdrawal["epoch"], ["bridge-1"])
        claim = third.run_command("withdrawal", "claim", withdrawal["hash"])
        balances = [deployment.get_bridge_balance("bridge-1", target) for deployment in (first, third)]
        return (
            sum(balances) == VALUE,
            f"the target's balances on the first and the third deployment total {VALUE}",
            f"balances {balances}; {'; '.join(outputs)}; second claim: {(claim.stdout + claim.stderr).strip()!r}",
        )


run_reproduction(check_single_payment)
