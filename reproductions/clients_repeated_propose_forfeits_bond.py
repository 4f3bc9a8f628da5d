#!/usr/bin/env python3
"""Repeating `arbiter propose --checkpoints FILE` after outcome_unknown acts twice, and forfeits an honest account's balance.

FILE has the correct checkpoints of epoch 1. The first run saves them, but its response stalls until --timeout.
Epoch 1 resolves. The same command then proposes the same checkpoints for epoch 2, and the prover eliminates the account.
With --control, the first response arrives, so the command is not repeated.
"""

import json
import threading

from lib.clients import IS_CONTROL, ApiDeployment, DelayProxy, run_reproduction
from lib.reports import Identity, check_condition, poll_until

BINARY_FRAME = b"\x82"


def reproduce():
    vanguard = Identity()
    with ApiDeployment(f"--vanguards {vanguard.address}") as deployment:
        account = deployment.get_key_address("admin/user.json")
        for address in (account, vanguard.address):
            deployment.deposit_bond(address)
        deployment.seal_epochs(2)
        (deployment.directory / "epoch-1.json").write_text(json.dumps(deployment.get_checkpoints(1)))
        is_downlink_open = threading.Event()
        is_downlink_open.set()
        proxy = deployment.enter_context(DelayProxy(deployment.instances["node-1"]["rpcAddress"], on_response=lambda _: is_downlink_open.wait(30)))
        if not IS_CONTROL:
            proxy.on_request = lambda data: data.startswith(BINARY_FRAME) and is_downlink_open.clear()
        arguments = ("propose", "--keystore", "admin/user.json", "--checkpoints", "epoch-1.json", "--rpc-url", proxy.url, "--timeout", "4s")
        results = [deployment.run_command(*arguments)]
        check_condition(IS_CONTROL or "outcome_unknown" in results[0].stderr, f"the first run printed {results[0].stderr!r}")
        proxy.on_request = None
        is_downlink_open.set()
        deployment.resolve_epoch(vanguard, 1)
        deployment.start_services("executor-1", "prover-1")
        deployment.wait_until_ready("prover-1")
        if results[0].returncode:
            results.append(deployment.run_command(*arguments))
        poll_until(lambda: deployment.is_eliminated(account), 8)
        state = deployment.call_arbiter("getAccount", account)
        outputs = [f"exit status {result.returncode}: {' '.join((result.stdout + result.stderr).split())[:70]}" for result in results]
        return (
            not state["eliminated"] and state["pendingProposals"] == "0x0",
            "the repeated command returns the first result or is refused",
            f"{outputs}; eliminated: {state['eliminated']}, balance {int(state['balance'], 16)} wei",
        )


run_reproduction(reproduce)
