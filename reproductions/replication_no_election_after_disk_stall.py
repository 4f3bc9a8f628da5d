#!/usr/bin/env python3
"""After a disk stall during an election, an intact majority elects no leader for as long again as the stall lasted (L6, B6).

The leader of three voters is killed while the disk of the first candidate is stalled. The control stalls the other follower's disk.
"""

import time

from lib.replication import IS_CONTROL, Cluster, print_step, run_reproduction

STALL_S = 20
TOLERATED_DELAY_S = 8


def reproduce_bug():
    with Cluster("") as cluster:
        for name in cluster.nodes:
            cluster.move_to_volume(name, 64)
        cluster.start_replicas()
        cluster.call_arbiter("submit", cluster.sign_deposit())
        time.sleep(2)
        leader, followers = cluster.get_roles()
        # The follower that comes first in the membership campaigns first.
        stalled = followers[1 if IS_CONTROL else 0]
        cluster.volumes[stalled].freeze_volume()
        cluster.stop_services(leader)
        print_step(f"the disk of {stalled} is stalled, and the leader {leader} is killed")
        time.sleep(STALL_S)
        cluster.volumes[stalled].thaw_volume()
        print_step(f"the stall has ended: {followers} are running and connected, and have healthy disks")
        delay = cluster.measure_write_delay(followers, 2 * STALL_S)
        actual = f"no write within {2 * STALL_S} s" if delay is None else f"first write {delay:.1f} s after the end of a stall of {STALL_S} s"
        return delay is not None and delay < TOLERATED_DELAY_S, "a write within 2 s of the majority's return", actual


run_reproduction(reproduce_bug)
