#!/usr/bin/env python3
"""Until it has caught up, a bridge must answer `recovering` instead of a balance or a null release (promise G15).

A withdrawal is paid. bridge-1 then starts from an empty directory, and is cut off from the replicas while it fetches the
roots. With --control it is not cut off.
"""

import contextlib
import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))
from lib.history import get_reason, run_scenario, start_small_cluster, wait_until

HISTORY_EPOCH_COUNT, TARGET = 700, "0x" + "12" * 20


def run_case(is_control):
    cluster, client = start_small_cluster(
        "--epoch-interval 0s --window 1s --hold 1s", ("node", "rollup", "proposer", "bridge"), epoch_limit=HISTORY_EPOCH_COUNT
    )

    def get_status():
        return client.call_method("bridge-1", "bridge_getStatus").get("result", {"epoch": "0x0"})

    def run_withdrawal_command(*arguments):
        if (result := cluster.run_command("withdrawal", *arguments)).returncode:
            raise RuntimeError(result.stderr)
        return result.stdout

    wait_until(lambda: int(get_status()["epoch"], 16) == HISTORY_EPOCH_COUNT, "acceptance of the history", 70)
    cluster.stop_services(*cluster.list_names("rollup"), signal_number=signal.SIGTERM)
    for name in cluster.list_names("rollup"):
        cluster.set_config(name, epoch_limit=0, epoch_interval="1s")
    cluster.start_services(*cluster.list_names("rollup"))
    cluster.wait_until_ready(cluster.list_names("rollup"))
    withdrawal_hash = run_withdrawal_command("start", "--keystore", "admin/user.json", "--amount", "1ETH", "--target", TARGET).split()[1]
    run_withdrawal_command("claim", "--wait", withdrawal_hash)
    wait_until(lambda: client.call_method("bridge-1", "bridge_getBalance", TARGET).get("result") == hex(10**18), "payment by bridge-1")

    cluster.stop_services("bridge-1")
    cluster.wipe_directory("bridge-1")
    cluster.start_services("bridge-1")
    deadline = time.monotonic() + 20
    while (status := get_status())["epoch"] == "0x0" and time.monotonic() < deadline:
        time.sleep(0.002)
    # SIGSTOP only keeps the bridge at this point of its start while nft loads the rules.
    cluster.signal_services(["bridge-1"], signal.SIGSTOP)
    answers, replicas = set(), cluster.list_names("node")
    with contextlib.nullcontext() if is_control else cluster.drop_packets([(["bridge-1"], replicas, 100), (replicas, ["bridge-1"], 100)]):
        cluster.signal_services(["bridge-1"], signal.SIGCONT)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            balance, release = client.call_method("bridge-1", "bridge_getBalance", TARGET), client.call_method("bridge-1", "bridge_getRelease", withdrawal_hash)
            answers |= {
                f"balance {get_reason(balance) or int(balance['result'], 16)}",
                f"release {get_reason(release) or json.dumps(release['result'] and release['result']['number'])}",
            }
            time.sleep(0.05)
        status = get_status()
    print({key: status.get(key) for key in ("epoch", "releaseCount", "unpaidCount", "notReadyCause")})
    if not is_control and int(status["epoch"], 16) > HISTORY_EPOCH_COUNT:
        raise RuntimeError("bridge-1 had caught up before it was cut off")
    return not answers & {"balance 0", "release null"}, "only `recovering`, a balance of 1 ETH, or release 0x1", sorted(answers)


run_scenario(run_case)
