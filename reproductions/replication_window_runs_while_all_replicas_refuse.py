#!/usr/bin/env python3
"""A challenge window elapses while every replica refuses every write, so a wrong root resolves (L1, A13, C2).

The round trip between the replicas grows to 1 s, as on a congested link. The leader keeps committing time entries, but every replica
answers no_quorum. An honest prover starts early in the window of a wrong claim, and its links to the replicas have no delay.
With --control the round trip grows to only 0.4 s. With --outage it grows to 4 s, which also stops the commits.
"""

import collections
import sys
import time

from lib.replication import IS_CONTROL, Cluster, print_step, run_reproduction, wait_until

WINDOW_S = 20
ROUND_TRIP_S = 0.4 if IS_CONTROL else 4 if "--outage" in sys.argv else 1
RAMP_STEP_COUNT = 40


def reproduce_bug():
    with Cluster(f"--vanguards none --window {WINDOW_S}s") as cluster:
        proxies = cluster.insert_delay_proxies()

        def set_round_trip(seconds):
            for proxy in proxies.values():
                proxy.delay_s = seconds / 2

        cluster.start_replicas()
        cluster.deposit_bond(cluster.instances["prover-1"]["signer"])
        cluster.seal_epochs(1)
        cluster.start_services("executor-1")
        deadline_ms = int(cluster.propose_wrong_claim()["deadlineMs"], 16)
        print_step(f"a wrong claim is pending, with a window of {WINDOW_S} s")
        for step in range(1, RAMP_STEP_COUNT + 1):
            set_round_trip(ROUND_TRIP_S * step / RAMP_STEP_COUNT)
            time.sleep(0.1)
        time.sleep(1)
        cluster.start_services("prover-1")
        print_step(f"the round trip is {ROUND_TRIP_S} s, and the honest prover is running")

        outcomes, start = collections.Counter(), time.monotonic()
        while time.monotonic() - start < WINDOW_S + 5:
            outcomes.update(cluster.call_replica(name, "submit", cluster.sign_deposit())[1] or "accepted" for name in cluster.nodes)
            time.sleep(0.2)
        print_step(f"submissions to all replicas since then: {dict(outcomes)}")
        set_round_trip(0)
        wait_until(lambda: cluster.get_counter("nowMs") >= 0, "a ready replica", 30)
        print_step(f"the delay has ended, with {max(0, deadline_ms - cluster.get_counter('nowMs')) / 1000:.1f} s of the window left")
        wait_until(lambda: cluster.get_counter("resolvedEpoch") == 1, "resolution of epoch 1", 45)
        resolved_root, correct_root = cluster.call_arbiter("getSummary")["resolvedRoot"], cluster.get_checkpoints(1)[-1]
        return (
            resolved_root == correct_root,
            f"an outage takes at most 1 s of the window, so epoch 1 resolves to {correct_root}",
            f"epoch 1 resolved to {resolved_root}",
        )


run_reproduction(reproduce_bug)
