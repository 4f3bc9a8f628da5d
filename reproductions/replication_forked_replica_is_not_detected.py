#!/usr/bin/env python3
"""A replica whose state differs from the majority's stays ready and serves it, because no state hash is ever compared (B9, D2).

node-1 and node-2 acknowledge deposits while node-3 is down. Both stop, and node-2 starts from a block-level snapshot, together with
node-3. That loss is documented (KD3). The documented detection when node-1 returns does not happen while node-1
is ahead of the majority. node-1 also counts toward the commit of entries that it lacks. In the control, the majority is 20 entries ahead.
"""

import shutil
import signal
import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction

LOST_DEPOSIT_COUNT = 30
NEW_DEPOSIT_COUNT = LOST_DEPOSIT_COUNT + 20 if IS_CONTROL else 2
MAJORITY = ("node-2", "node-3")


def reproduce_bug():
    with Cluster("") as cluster:
        volume = cluster.move_to_volume("node-2", 64)
        cluster.start_replicas()
        cluster.stop_services("node-3")
        volume.freeze_volume()
        snapshot_path = shutil.copy(volume.image_path, cluster.directory / "snapshot.image")
        volume.thaw_volume()
        cluster.measure_write_delay(["node-1"], 10)
        for _ in range(LOST_DEPOSIT_COUNT):
            cluster.call_arbiter("submit", cluster.sign_deposit())
        # The state is flushed every 30 s, and 1 s after a start.
        cluster.stop_services("node-1", signal_number=signal.SIGTERM)
        cluster.start_replicas("node-1")
        time.sleep(2)
        cluster.stop_services("node-1", "node-2")
        volume.unmount_volume()
        shutil.move(snapshot_path, volume.image_path)
        volume.mount_volume()
        cluster.start_services(*MAJORITY)
        if not poll_until(lambda: all(map(cluster.is_ready, MAJORITY)), 20):
            return True, "no fork", "node-2 and node-3 wait for node-1"
        print_step(f"the new majority has {cluster.get_counter('depositCount')} of {LOST_DEPOSIT_COUNT} acknowledged deposits")
        # Two elections take the new majority beyond the term of node-1, which therefore returns as a follower.
        for _ in range(2):
            leader = cluster.call_arbiter("getStatus", nodes=MAJORITY)["leader"]
            cluster.check_command("member", "transfer", "--name", next(name for name in MAJORITY if name != leader), *cluster.get_admin_flags(leader))
        for _ in range(NEW_DEPOSIT_COUNT):
            cluster.call_replica("node-2", "submit", cluster.sign_deposit())
        cluster.start_services("node-1")
        time.sleep(10)
        answers = {name: cluster.call_replica(name, "getSummary") for name in cluster.nodes}
        counts = {name: reason or int(result["depositCount"], 16) for name, (result, reason) in answers.items()}
        print_step(f"readiness: { {name: cluster.get_readiness(name) for name in cluster.nodes} }")
        if not IS_CONTROL and (leader := cluster.call_arbiter("getStatus", nodes=["node-3"])["leader"]) in MAJORITY:
            cluster.stop_services(*(name for name in MAJORITY if name != leader))
            result, reason = cluster.call_replica(leader, "submit", cluster.sign_deposit())
            print_step(
                f"a deposit while only {leader} and node-1 run: {reason or 'acknowledged'}; getSubmission on node-1: "
                f"{result and cluster.call_replica('node-1', 'getSubmission', result['id'])}"
            )
        return (
            len({count for count in counts.values() if isinstance(count, int)}) <= 1,
            "node-1 recovers or stops serving, so all answers are equal",
            f"linearizable deposit counts 10 s after the return of node-1: {counts}; "
            f"its divergences: {cluster.get_metric('node-1', 'arbiter_replica_divergences_total'):.0f}",
        )


run_reproduction(reproduce_bug)
