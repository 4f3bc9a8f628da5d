#!/usr/bin/env python3
"""`arbiter roots --follow` (client.StreamRoots) discards a root whose notification was delayed by a short network stall.

The stream stays open, receives heartbeats and reports no error, but yields that root only when the next epoch resolves.
A proxy between the command and its replica stalls for about 1.2 s when a root passes, as TCP does after packet loss.
It loses and reorders nothing. With --control, the proxy does not stall.
"""

import json
import random
import threading

from lib.clients import IS_CONTROL, ApiDeployment, DelayProxy, run_reproduction
from lib.harness import wait_until
from lib.reports import Identity, poll_until

EPOCH_COUNT = 20
DELIVERY_TIMEOUT_S = 20


def reproduce():
    proposer = Identity()
    with ApiDeployment(f"--vanguards {proposer.address}") as deployment:
        deployment.deposit_bond(proposer.address)
        deployment.seal_epochs(EPOCH_COUNT + 1)
        is_armed = threading.Event()

        def stall_at_root(data):
            if b'"claimId"' in data and is_armed.is_set():
                is_armed.clear()
                proxy.is_open.clear()
                threading.Timer(random.uniform(1.1, 1.4), proxy.is_open.set).start()

        proxy = deployment.enter_context(DelayProxy(deployment.instances["node-1"]["rpcAddress"], on_response=stall_at_root))
        follower = deployment.start_command("follow", "roots", "--follow", "--json", "--rpc-url", proxy.url)

        def list_printed_epochs():
            return [int(json.loads(line)["epoch"], 16) for line in deployment.read_log("follow").splitlines() if line.endswith("}")]

        wait_until(list_printed_epochs, "the root of epoch 0", 20)
        expected = f"each certified root is printed within {DELIVERY_TIMEOUT_S} s, or the command fails"
        for epoch in range(1, EPOCH_COUNT + 1):
            if not IS_CONTROL:
                is_armed.set()
            deployment.resolve_epoch(proposer, epoch)
            if poll_until(lambda: epoch in list_printed_epochs() or follower.poll() is not None, DELIVERY_TIMEOUT_S):
                continue
            deployment.check_command("roots", str(epoch), "--rpc-url", proxy.url)
            printed_epochs = list_printed_epochs()
            deployment.resolve_epoch(proposer, epoch + 1)
            is_printed_later = poll_until(lambda: epoch in list_printed_epochs(), 5)
            return (
                False,
                expected,
                (
                    f"epoch {epoch} is certified and readable through the same proxy, but after {DELIVERY_TIMEOUT_S} s the running "
                    f"command has printed only {printed_epochs}; printed once epoch {epoch + 1} resolved: {is_printed_later}"
                ),
            )
        return True, expected, f"printed epochs {list_printed_epochs()}"


run_reproduction(reproduce)
