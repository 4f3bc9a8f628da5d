#!/usr/bin/env python3
"""A disk on which only some syncs are slow takes its replica out of service, although the majority needs it (B12).

One follower is down, and every second sync of the other follower's log takes 3 s. In the control every one does, and writes succeed.
"""

import collections
import time

from lib.replication import IS_CONTROL, Cluster, run_reproduction

OBSERVATION_S = 40


def reproduce_bug():
    with Cluster("") as cluster:
        cluster.start_replicas()
        cluster.seal_epochs(1)
        cluster.propose_wrong_claim()  # A pending claim makes the leader append time entries.
        leader, (slow, stopped) = cluster.get_roles()
        cluster.stop_services(stopped)
        segment = max(cluster.get_data_path(slow).glob("generation-*/log/*.segment"))
        cluster.inject_faults(slow, "-P", str(segment), "-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter=3s:when=1+{1 if IS_CONTROL else 2}")
        time.sleep(15)
        outcomes, start, first_term = collections.Counter(), time.monotonic(), int(cluster.call_arbiter("getStatus", nodes=[leader])["term"], 16)
        while time.monotonic() - start < OBSERVATION_S:
            outcomes[cluster.call_replica(leader, "submit", cluster.sign_deposit(), timeout=20)[1] or "accepted"] += 1
            time.sleep(0.2)
        term_count = int(cluster.call_arbiter("getStatus", nodes=[leader])["term"], 16) - first_term
        return (
            2 * outcomes["accepted"] > outcomes.total(),
            "the two voters stay in service, and accept writes at the speed of the slow disk",
            f"submissions to the voter with the fast disk in {OBSERVATION_S} s: {dict(outcomes)}; elections: {term_count}",
        )


run_reproduction(reproduce_bug)
