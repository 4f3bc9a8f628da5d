#!/usr/bin/env python3
"""`arbiter propose` exits with insufficient_bond, and its first copy takes effect after the command has ended.

The network delays that copy by 4 s, and the client's second attempt is rejected. The account is then bonded.
With --control, nothing is delayed.
"""

import functools
import json
import threading

from lib.clients import IS_CONTROL, ApiDeployment, DelayProxy, run_reproduction
from lib.reports import NODES, generate_hash, poll_until

BINARY_FRAME = b"\x82"
DELAY_S = 4


def reproduce():
    with ApiDeployment("--window 1h") as deployment:
        deployment.call_arbiter("submit", deployment.sign_seal(deployment.load_identity("admin/sequencer.json"), 1))
        account, has_delayed = deployment.get_key_address("admin/user.json"), threading.Event()
        (deployment.directory / "checkpoints.json").write_text(json.dumps([generate_hash() for _ in range(4)]))

        def delay_first_submission(proxy, data):
            if data.startswith(BINARY_FRAME) and not has_delayed.is_set() and not IS_CONTROL:
                has_delayed.set()
                proxy.delay_s = DELAY_S

        proxies = [deployment.enter_context(DelayProxy(deployment.instances[name]["rpcAddress"])) for name in NODES]
        for proxy in proxies:
            proxy.on_request = functools.partial(delay_first_submission, proxy)
        result = deployment.run_command(
            "propose", "--keystore", "admin/user.json", "--checkpoints", "checkpoints.json", "--rpc-url", ",".join(proxy.url for proxy in proxies)
        )
        deployment.deposit_bond(account)
        is_saved = poll_until(lambda: deployment.call_arbiter("getAccount", account)["pendingProposals"] == "0x1", DELAY_S + 2)
        return (
            not is_saved or "outcome_unknown" in result.stderr,
            "after any error but outcome_unknown, the proposal is not saved",
            f"exit status {result.returncode}, {result.stderr[:60]!r}; saved afterwards: {is_saved}",
        )


run_reproduction(reproduce)
