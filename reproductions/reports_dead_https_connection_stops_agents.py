#!/usr/bin/env python3
"""One silently dropped connection to an https rollup_url stops a running prover, and a wrong root resolves (promises A13, E10, L2, B6).

nginx serves the rollup node over https with HTTP/2. nft then drops the packets of the connection that is open at that
moment. New connections keep working. The prover sends every retry over the dead connection. The deployment has no vanguards.
With --control the same connections are dropped, but nginx offers only HTTP/1.1. It needs root, unshare, nft, openssl and nginx.
"""

import time

from lib.public_cases import IS_CONTROL, drop_open_connections, list_client_ports, run_reproduction, start_tls_proxy
from lib.harness import wait_until
from lib.reports import SmallDeployment, check_condition

WINDOW_S = 45


def run_case():
    with SmallDeployment(f"--window {WINDOW_S}s --vanguards none") as deployment:
        [port] = start_tls_proxy(deployment, [deployment.get_url("rollup-1")], has_http2=not IS_CONTROL)
        deployment.set_config("prover-1", rollup_url=f"https://127.0.0.1:{port}")
        deployment.seal_epochs(1)
        deployment.start_services("executor-1", "prover-1")
        deployment.wait_until_ready("executor-1", "prover-1")
        parent_id = deployment.call_arbiter("getTournament", deployment.genesis_id)["claims"][0]["id"]

        earlier_ports = set(list_client_ports(port))
        check_condition(drop_open_connections(port), "no connection to nginx is open")
        start_time = time.monotonic()
        deployment.seal_epochs(2)
        deployment.propose_wrong_claim(2, parent_id)
        wait_until(lambda: deployment.get_counter("resolvedEpoch") == 2, "resolution of epoch 2", WINDOW_S + 30)
        is_correct = deployment.call_arbiter("getEpoch", "0x2")["root"] == deployment.get_checkpoints(2)[-1]
        print("prover-1", deployment.get_readiness("prover-1"))
        return (
            is_correct,
            "epoch 2 resolves to the correct root, because the prover runs and its rollup node answers every new connection",
            f"epoch 2 resolved to {'the correct' if is_correct else 'a wrong'} root {time.monotonic() - start_time:.0f} s after the drop; "
            f"new connections to the rollup node: {len(set(list_client_ports(port)) - earlier_ports)}",
        )


run_reproduction(run_case)
