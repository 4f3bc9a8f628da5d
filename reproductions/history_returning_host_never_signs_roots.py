#!/usr/bin/env python3
"""Two connected voters with current rollup nodes must certify new roots (promises L6, C4 and B6).

Host 1 is down for more than retained_epochs epochs. Replica node-2 is then killed, and host 1 returns with its intact disks.
With --control, host 1 is down for only one epoch, so its rollup node installs no snapshot.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))
from lib.history import poll_until, run_scenario, start_small_cluster, wait_until

RETAINED_EPOCHS, TIMEOUT_S = 3, 25


def run_case(is_control):
    cluster, client = start_small_cluster("--epoch-interval 4s --window 1s", ("node", "rollup", "executor", "prover"), retained_epochs=RETAINED_EPOCHS)
    returning_names = ("node-1", "rollup-1", "executor-1")

    def get_resolved_epoch():
        return int(client.get_result(["node-3"], "arbiter_getSummary")["resolvedEpoch"], 16)

    def is_certified(epoch):
        return any(client.call_method(name, "arbiter_getRoot", hex(epoch)).get("result") for name in ("node-3", "node-1"))

    wait_until(lambda: is_certified(1), "certificate of epoch 1")
    cluster.stop_services(*returning_names)
    last_epoch = get_resolved_epoch() + (1 if is_control else RETAINED_EPOCHS + 2)
    wait_until(lambda: is_certified(last_epoch), f"certificate of epoch {last_epoch}", 50)
    cluster.stop_services("node-2")
    cluster.start_services(*returning_names)
    if causes := cluster.wait_until_ready(["node-1", "node-3", *cluster.list_names("rollup")], 20):
        raise RuntimeError(f"not ready: {causes}")
    epoch = get_resolved_epoch() + 1
    wait_until(lambda: get_resolved_epoch() >= epoch, f"resolution of epoch {epoch}", 20)
    start = time.monotonic()
    holds = poll_until(lambda: is_certified(epoch), TIMEOUT_S)
    duration = time.monotonic() - start
    print("rollup-1 installed a snapshot:", "loading a snapshot" in cluster.read_log("rollup-1"))
    print("rollup heads:", {name: int(client.get_result([name], "eth_blockNumber"), 16) for name in cluster.list_names("rollup")})
    for name in ("node-1", "node-3"):
        print(name, "readyz:", cluster.get_readiness(name) or "200", client.get_result([name], "arbiter_getStatus")["rootCheck"])
        record = client.call_method(name, "arbiter_getRoot", hex(last_epoch))
        print(name, f"getRoot({last_epoch}):", record.get("error") or "certified")
    return (
        holds,
        f"epoch {epoch} is certified by node-1 and node-3",
        (
            f"certified after {duration:.1f} s"
            if holds
            else f"no certificate {duration:.0f} s after its resolution; epoch {get_resolved_epoch()} has resolved meanwhile"
        ),
    )


run_scenario(run_case)
