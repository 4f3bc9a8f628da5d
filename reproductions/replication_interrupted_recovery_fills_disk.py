#!/usr/bin/env python3
"""Each crash during the recovery of an empty directory leaks a partial state, until the replica can never recover (B6, B11).

The volume has room for more than two copies of the state. The replica is wiped, and killed during the download up to CRASH_COUNT times.
The control damages the log instead of wiping the directory, so that the manifest remains.
"""

import contextlib
import shutil
import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction

STATE_MIB, VOLUME_MIB, CRASH_COUNT = 60, 190, 5


def measure_size_mib(paths):
    size = 0
    for path in paths:
        with contextlib.suppress(OSError):
            size += sum(file.stat().st_size for file in path.rglob("*"))
    return size >> 20


def reproduce_bug():
    with Cluster(Cluster.LARGE_CLAIM_FLAGS) as cluster:
        cluster.move_to_volume("node-3", VOLUME_MIB)
        cluster.start_replicas()
        cluster.propose_large_claims(STATE_MIB)
        cluster.stop_services("node-3")
        data_path = cluster.get_data_path("node-3")
        if IS_CONTROL:
            next(data_path.glob("generation-*/log/bounds")).unlink()
        else:
            shutil.rmtree(data_path)

        def list_generations():
            return set(data_path.glob("generation-*"))

        for _ in range(CRASH_COUNT):
            earlier, deadline = list_generations(), time.monotonic() + 6
            cluster.start_services("node-3")
            while measure_size_mib(list_generations() - earlier) < STATE_MIB * 0.6 and time.monotonic() < deadline:
                time.sleep(0.003)
            if time.monotonic() >= deadline:
                break
            cluster.stop_services("node-3")
            print_step(f"killed during the download: {len(list_generations())} generations take {measure_size_mib(list_generations())} MiB")
        cluster.stop_services("node-3")
        cluster.start_services("node-3")
        is_ready = poll_until(lambda: cluster.is_ready("node-3"), 30)
        return (
            is_ready,
            "node-3 recovers once the crashes have ended",
            f"/readyz: {cluster.get_readiness('node-3')}; {len(list_generations())} generations take {measure_size_mib(list_generations())} MiB",
        )


run_reproduction(reproduce_bug)
