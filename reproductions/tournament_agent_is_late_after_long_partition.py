#!/usr/bin/env python3
"""After a partition from its rollup node, an agent stays unready and proposes nothing for many seconds (promises L2, L6, B6).

nft drops the packets to the rollup node's RPC port for PARTITION_S. The agent has one request per node in flight, and doubles
its timeout up to 10 minutes, so after the partition it waits for the kernel's next SYN retransmission.
The script runs itself in a new network namespace, and needs root, unshare and nft. With --control the partition lasts 3 s.
"""

import os
import subprocess
import sys
import time

if "ARBITER_TEST_NAMESPACE" not in os.environ:
    os.environ["ARBITER_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", sys.executable, *sys.argv])

from lib.reports import poll_until
from lib.tournament import TournamentDeployment, run_reproduction

PARTITION_S, MAX_DELAY_S = 53.5, 4


def run_scenario(is_control):
    with TournamentDeployment("--window 2s --epoch-interval 2s") as deployment:
        agents = ("proposer-1", "prover-1")
        deployment.start_services("rollup-1", "executor-1", *agents)
        deployment.wait_until_ready("rollup-1", "executor-1", *agents)
        port = deployment.instances["rollup-1"]["rpcAddress"].split(":")[1]
        rules = f"table inet partition {{ chain input {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True, timeout=10)
        partition_s = 3 if is_control else PARTITION_S
        time.sleep(partition_s)
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True, timeout=10)

        start_time, sealed_epoch = time.monotonic(), deployment.get_counter("sealedEpoch")
        deployment.get_checkpoints(sealed_epoch)
        node_delay = time.monotonic() - start_time
        poll_until(lambda: any(deployment.get_metric(name, "arbiter_agent_backed_epoch") >= sealed_epoch for name in agents), 45)
        delay = time.monotonic() - start_time
        return (
            delay <= MAX_DELAY_S,
            f"an agent backs every sealed epoch within 2 s of the partition's end ({MAX_DELAY_S} s are tolerated)",
            f"after a partition of {partition_s} s the rollup node answered in {node_delay:.2f} s, and the first agent proposed after {delay:.1f} s",
        )


run_reproduction(run_scenario)
