#!/usr/bin/env python3
"""A rolled-back replica votes, and acknowledged writes are lost, although the voter that saw its progress is up and reachable (B7, B1).

docs/recovery.md allows that loss only if no such voter is reachable. Here node-1 runs throughout, at a round trip of 250 ms from node-2,
and is cut off from node-3 for 5 s. node-2 starts from a block-level snapshot, gives up the handshake with node-1 after one
election_timeout, and votes. In the control, the round trip is 20 ms.
"""

import shutil
import time

from lib.replication import IS_CONTROL, Cluster, DelayProxy, poll_until, print_step, run_reproduction

ROUND_TRIP_S = 0.02 if IS_CONTROL else 0.25


def reproduce_bug():
    with Cluster("") as cluster:
        volume = cluster.move_to_volume("node-2", 64)
        proxies = []
        for source, target in (("node-1", "node-2"), ("node-2", "node-1")):
            proxies.append(DelayProxy(cluster.instances[target]["peerAddress"]))
            cluster.set_config(source, **{target: proxies[-1].address})
        cluster.start_replicas()
        time.sleep(1)
        cluster.stop_services("node-3")
        cluster.measure_write_delay(["node-1"], 10)
        volume.freeze_volume()
        snapshot_path = shutil.copy(volume.image_path, cluster.directory / "snapshot.image")
        volume.thaw_volume()
        cluster.measure_write_delay(["node-1"], 10)
        ids = [cluster.call_arbiter("submit", cluster.sign_deposit())["id"] for _ in range(10)]
        time.sleep(1)
        cluster.stop_services("node-2")
        volume.unmount_volume()
        shutil.move(snapshot_path, volume.image_path)
        volume.mount_volume()

        for proxy in proxies:
            proxy.delay_s = ROUND_TRIP_S / 2
        cluster.cut_links([("node-1", "node-3"), ("node-3", "node-1")])
        cluster.start_services("node-3")
        time.sleep(2)
        cluster.start_services("node-2")
        time.sleep(3)
        print_step(f"node-2: {cluster.get_readiness('node-2')}")
        cluster.cut_links([])
        poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20)
        lost_counts = {name: sum(cluster.call_replica(name, "getSubmission", item)[0] is None for item in ids) for name in cluster.nodes}
        return (
            not any(lost_counts.values()),
            f"all {len(ids)} acknowledged deposits exist",
            f"deposits that are null or refused: {lost_counts}; readiness: {[cluster.get_readiness(name) for name in cluster.nodes]}",
        )


run_reproduction(reproduce_bug)
