#!/usr/bin/env python3
"""`arbiter audit` must fail while roots do not reach the portal.

The L1 endpoint of the replicas and the relayer is down, so a resolved root waits. The auditor's own L1 node works.
--control leaves the replicas' endpoint up, and only the relayer is down.
"""

from lib.connectors import PortalDeployment, RpcProxy, run_reproduction
from lib.reports import NODES, make_rpc_error

BLOCK_COUNT = 25


def run_case(is_control):
    with PortalDeployment("--window 1s") as deployment:
        endpoint = deployment.enter_context(RpcProxy(deployment.l1.url))
        deployment.stop_services(*NODES)
        for name in (*NODES, "relayer-1"):
            deployment.set_config(name, l1_url=endpoint.url)
        deployment.start_services(*NODES)
        deployment.wait_until_ready(*NODES)
        if not is_control:
            deployment.start_services("relayer-1")
            deployment.wait_until_ready("relayer-1")
            endpoint.intercept = lambda call: (502, make_rpc_error(call, -32000, "bad gateway"))
        deployment.resolve_epochs(1)
        deployment.l1.poll_blocks(lambda: False, BLOCK_COUNT)
        result = deployment.run_command("audit", "--strict")
        print(result.stdout.strip(), result.stderr.strip())
        return (
            result.returncode != 0,
            f"audit fails, because L1 has {deployment.get_relayed_epoch()} of 1 resolved roots after {BLOCK_COUNT} blocks",
            f"exit status {result.returncode}",
        )


run_reproduction(run_case)
