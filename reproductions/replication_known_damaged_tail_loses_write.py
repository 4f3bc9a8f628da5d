#!/usr/bin/env python3
"""KJ31: damage to the last second of the log during a power loss passes for a torn tail, and loses an acknowledged write (B1, B7, B8).

Two replicas acknowledge a deposit while the third is down. Both lose power, and one bit of that entry flips on the one that returns.
It and the third replica then serve a state without the deposit. In the control, the power loss comes 2.5 s after the write.
"""

import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction

EXPECTED = "the damaged replica waits for the intact one, or the acknowledged deposits exist"


def run_attempt():
    with Cluster("") as cluster:
        volume = cluster.move_to_volume("node-2", 64)
        cluster.start_replicas()
        cluster.stop_services("node-3")
        cluster.measure_write_delay(["node-2"], 10)
        time.sleep(1.1)
        deposits = [cluster.sign_deposit() for _ in range(5)]
        ids = [cluster.call_arbiter("submit", deposit, nodes=["node-2"])["id"] for deposit in deposits]
        time.sleep(2.5 if IS_CONTROL else 0)
        volume.drop_unsynced_writes()
        cluster.stop_services("node-1", "node-2")
        volume.unmount_volume()
        volume.mount_volume()
        segment = max(cluster.get_data_path("node-2").glob("generation-*/log/*.segment"))
        content = bytearray(segment.read_bytes())
        offset = content.index(bytes.fromhex(deposits[0]["deposit"]["depositId"][2:]))
        content[offset] ^= 1
        segment.write_bytes(content)
        print_step(f"flipped a bit at byte {offset} of {len(content)}; sync marker: {[path.name for path in segment.parents[1].glob('synced-*')]}")
        cluster.start_services("node-2", "node-3")
        poll_until(lambda: cluster.is_ready("node-2"), 6)
        lost_count = sum(cluster.call_replica("node-2", "getSubmission", submission_id) == (None, None) for submission_id in ids)
        return not lost_count, EXPECTED, f"{lost_count} of {len(ids)} acknowledged deposits are null; /readyz of node-2: {cluster.get_readiness('node-2')}"


def reproduce_bug():
    for _ in range(3):  # The synced size reaches the disk once a second, which can fall between the write and the power loss.
        if not (outcome := run_attempt())[0]:
            break
    return outcome


run_reproduction(reproduce_bug)
