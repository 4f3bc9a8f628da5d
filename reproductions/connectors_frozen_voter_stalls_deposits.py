#!/usr/bin/env python3
"""Finalized deposits must be credited while a majority of the voters and of their L1 nodes works.

One follower gets SIGSTOP, and each L1 block has a deposit. --control sends it SIGKILL instead, so that its connections close.
"""

import signal
import time

from lib.connectors import PortalDeployment, run_reproduction
from lib.harness import call_rpc
from lib.reports import encode_call

DURATION_S, MAX_DELAY_S = 30, 12


def run_case(is_control):
    PortalDeployment.bonds_agents = False
    with PortalDeployment("--window 1s") as deployment:
        l1, vault = deployment.l1, deployment.contracts["bondVault"]
        leader, (stopped_follower, other_follower) = deployment.get_roles()
        deployment.processes[stopped_follower].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        finalization_times, longest_delay, end_time = [], 0, time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            l1.send_transactions(l1.funder, {"recipient": vault, "value": 1, "data": encode_call("deposit(address)", l1.funder.address), "gas": 200_000})
            finalized_count = int(call_rpc(l1.url, "eth_call", {"to": vault, "data": "0x" + encode_call("depositCount()").hex()}, "finalized"), 16)
            finalization_times += [time.monotonic()] * (finalized_count - len(finalization_times))
            credited_count = int(deployment.call_arbiter("getSummary", nodes=(leader, other_follower))["depositCount"], 16)
            if credited_count < finalized_count:
                longest_delay = max(longest_delay, time.monotonic() - finalization_times[credited_count])
        return (
            longest_delay < MAX_DELAY_S,
            f"each deposit is credited within {MAX_DELAY_S} s of its finalization",
            f"the longest wait was {longest_delay:.0f} s; {credited_count} of {finalized_count} finalized deposits are credited",
        )


run_reproduction(run_case)
