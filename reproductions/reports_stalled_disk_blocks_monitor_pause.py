#!/usr/bin/env python3
"""A monitor whose disk stalls detects a wrong root, but does not pause the bridge (promise G8).

Each fsync of the monitor takes 60 s. It saves the wrong claim while it holds the mutex that its pause needs. No prover
runs, and the deployment has no vanguards. With --control each fsync takes 1 ms. It needs root, unshare and strace.
"""

import time

from lib.public_cases import IS_CONTROL, run_reproduction
from lib.harness import wait_until
from lib.reports import SmallDeployment, poll_until

TIMEOUT_S = 20


def run_case():
    with SmallDeployment("--window 2s --vanguards none") as deployment:

        def is_paused():
            return deployment.call_arbiter("getSummary")["bridge"]["paused"]

        deployment.seal_epochs(1)
        deployment.start_services("monitor-1")
        deployment.wait_until_ready("monitor-1")
        with deployment.delay_syncs("monitor-1", 1 if IS_CONTROL else 60_000):
            deployment.propose_wrong_claim()
            wait_until(lambda: deployment.get_counter("resolvedEpoch") == 1, "resolution of the wrong root", 30)
            resolution_time = time.monotonic()
            holds = poll_until(is_paused, TIMEOUT_S)
            print("readiness:", deployment.get_readiness("monitor-1"), "alert logged:", "wrong_root_resolved" in deployment.read_log("monitor-1"))
        outcome = f"paused after {time.monotonic() - resolution_time:.1f} s" if poll_until(is_paused, 10) else "not paused"
        return holds, f"the bridge is paused within {TIMEOUT_S} s, during the disk fault", f"paused during the fault: {holds}; finally {outcome}"


run_reproduction(run_case)
