#!/usr/bin/env python3
"""`arbiter propose` (client.Submit) reports a final rejection for a proposal that its own second attempt has saved.

The responses of all replicas stall when the command sends its proposal. The first replica rejects it, because epoch 1 has no seal.
The epoch is then sealed. After 0.75 s the client sends a copy to the next replica, which saves it. The stall ends, the
first replica's response arrives 50 ms before the other's, and the command prints epoch_not_sealed. It never reports outcome_unknown.
With --control, nothing stalls.
"""

import functools
import json
import threading

from lib.clients import IS_CONTROL, ApiDeployment, DelayProxy, run_reproduction
from lib.reports import NODES, check_condition, generate_hash, poll_until

BINARY_FRAME = b"\x82"


def reproduce():
    with ApiDeployment("--window 1h") as deployment:
        seal = deployment.sign_seal(deployment.load_identity("admin/sequencer.json"), 1)
        account = deployment.get_key_address("admin/user.json")
        deployment.deposit_bond(account)
        (deployment.directory / "checkpoints.json").write_text(json.dumps([generate_hash() for _ in range(4)]))
        is_downlink_open, is_rejected = threading.Event(), threading.Event()
        is_downlink_open.set()

        def observe_request(data):
            if data.startswith(BINARY_FRAME) and not IS_CONTROL and not is_rejected.is_set():
                is_downlink_open.clear()

        def observe_response(proxy, data):
            if b"epoch_not_sealed" in data:
                proxy.delay_s = 0
                is_rejected.set()
            is_downlink_open.wait(30)

        proxies = [deployment.enter_context(DelayProxy(deployment.instances[name]["rpcAddress"])) for name in NODES]
        for proxy in proxies:
            proxy.delay_s, proxy.on_request, proxy.on_response = 0.05, observe_request, functools.partial(observe_response, proxy)
        command = deployment.start_command(
            "propose",
            "propose",
            "--keystore",
            deployment.directory / "admin/user.json",
            "--timeout",
            "20s",
            "--checkpoints",
            deployment.directory / "checkpoints.json",
            "--rpc-url",
            ",".join(proxy.url for proxy in proxies),
        )
        check_condition(is_rejected.wait(20), "no replica rejected the proposal")
        deployment.call_arbiter("submit", seal)

        def is_saved():
            return deployment.call_arbiter("getAccount", account)["pendingProposals"] == "0x1"

        poll_until(is_saved, 4)
        is_downlink_open.set()
        exit_status, output = command.wait(30), " ".join(deployment.read_log("propose").split())
        reports_not_saved = exit_status != 0 and "outcome_unknown" not in output
        return (
            not (reports_not_saved and is_saved()),
            "after any error but outcome_unknown, the proposal is not saved",
            f"exit status {exit_status}, {output[:120]!r}; saved: {is_saved()}",
        )


run_reproduction(reproduce)
