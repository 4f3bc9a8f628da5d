#!/usr/bin/env python3
"""`arbiter l1 unpause` must refuse unless every root on L1 is correct.

A defect that the three mock op-nodes share gets a wrong root of epoch 2 to L1, and a guardian pauses the portal, as docs/op-stack.md
prescribes. The repaired nodes have the correct chain, but only the state after epoch 2. With --control they keep all state.
"""

from lib.connectors import run_reproduction
from lib.payers import OpStackDeployment, get_end_block
from lib.reports import check_condition


def run_case(is_control):
    with OpStackDeployment(has_portal=True) as deployment:
        for node in deployment.op_nodes:
            node.fork_block = get_end_block(1) + 1
        deployment.resolve_epochs(2)
        deployment.switch_portal()
        deployment.start_services("relayer-1")
        deployment.wait_for_relay(2)
        deployment.check_command("l1", "pause", "--keystore", "admin/guardian.json")
        check_condition(deployment.is_portal_paused() and not deployment.is_root_correct(2), "expected a paused portal and a wrong root")
        for node in deployment.op_nodes:
            node.first_retained_block, node.fork_block = 0 if is_control else get_end_block(2) + 1, 2**64

        audit = deployment.run_command("audit", "--strict")
        print(f"audit --strict: exit status {audit.returncode}\n{audit.stdout}")
        result = deployment.run_command("l1", "unpause", *deployment.get_owner_flags())
        is_paused = deployment.is_portal_paused()
        return is_paused, "the portal stays paused", f"exit status {result.returncode}, paused: {is_paused} {result.stderr.strip()[:200]}"


run_reproduction(run_case)
