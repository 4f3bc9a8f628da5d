#!/usr/bin/env python3
"""A replica that cannot read a compacted log segment reopens its store without end, and never fetches the state (B6, B7).

Reads of one segment, which holds the bodies of pending claims, fail with EIO as those of a bad sector do. strace injects the error.
The control overwrites part of the same segment instead, so that a checksum fails.
"""

import os
import time

from lib.replication import IS_CONTROL, Cluster, print_step, run_reproduction

OBSERVATION_S = 15


def reproduce_bug():
    with Cluster(Cluster.LARGE_CLAIM_FLAGS) as cluster:
        cluster.start_replicas()
        cluster.propose_large_claims(40)
        victim = cluster.get_roles()[1][0]
        cluster.wait_for_compaction(victim, first_segment=3)
        segment = next(cluster.get_data_path(victim).glob("generation-*/log/000000000002.segment"))
        if IS_CONTROL:
            with open(segment, "r+b") as file:
                file.seek(1 << 20)
                file.write(os.urandom(4096))
        # A restart begins the next scrub, which is otherwise an hour away.
        cluster.stop_services(victim)
        cluster.start_replicas(victim)
        if not IS_CONTROL:
            cluster.inject_faults(victim, "-P", str(segment), "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO")
        print_step(f"{segment.name} of {victim} is damaged")
        time.sleep(15)
        log_size, samples, start = len(cluster.read_log(victim)), [], time.monotonic()
        claim_id = cluster.call_arbiter("getClaims", "0x0", "0x1", nodes=[name for name in cluster.nodes if name != victim])["items"][0]["id"]
        while time.monotonic() - start < OBSERVATION_S:
            samples.append(cluster.is_ready(victim))
            time.sleep(0.05)
        result, reason = cluster.call_replica(victim, "getCheckpoints", claim_id)
        print("".join(line + "\n" for line in cluster.read_log(victim)[log_size:].splitlines() if "out of service" in line)[:600])
        recovery_count = cluster.get_metric(victim, "arbiter_replica_recoveries_total")
        return (
            result is not None,
            "the replica fetches the state from its two intact peers, and serves it",
            f"{recovery_count:.0f} recoveries in {15 + OBSERVATION_S} s; unready in {samples.count(False)} of the last {len(samples)} probes; "
            f"getCheckpoints: {reason or 'answered'}",
        )


run_reproduction(reproduce_bug)
