#!/usr/bin/env python3
"""A replica of the new release and one of 9c0ecde compute different states from one log (B5, M1).

node-1 is upgraded before any claim exists, and node-2 is stopped for its upgrade. A wrong claim gets 1,301 children, one of their proposers
is eliminated, and then the wrong claim is convicted. In the control node-1 restarts with the earlier binary. It needs arbiter-release-3.
"""

import signal
import time

from lib.cluster import TournamentCluster
from lib.harness import build
from lib.replication import IS_CONTROL, poll_until, run_reproduction


def reproduce_bug():
    cluster = TournamentCluster("--window 1h")
    cluster.binary = build("arbiter-release-3")
    with cluster:
        cluster.start_tournament(epoch_count=2)
        if not IS_CONTROL:
            cluster.binary = build("arbiter")
        cluster.restart_replica("node-1")
        creator, attacker, accomplice = (cluster.create_bonded_identity() for _ in range(3))
        parent = cluster.propose_random_claims(creator, cluster.genesis_id, 1)[0]
        for identity, claim_count in ((attacker, 100), (accomplice, 1), (attacker, 1200)):
            cluster.propose_random_claims(identity, parent, claim_count)
        cluster.convict_claims(cluster.propose_random_claims(accomplice, cluster.genesis_id, 1))
        cluster.stop_services("node-2", signal_number=signal.SIGTERM)
        cluster.measure_write_delay(["node-1"], 15)
        cluster.call_replica("node-1", "submit", cluster.sign_conviction([parent]))
        time.sleep(2)
        write_delay = cluster.measure_write_delay(["node-1", "node-3"], 8)
        readiness = cluster.get_readiness("node-1")
        cluster.start_services("node-2")
        has_recovered = poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20)
        diverged_names = [name for name in ("node-1", "node-3") if "state diverged" in cluster.read_log(name)]
        return (
            write_delay is not None and not diverged_names,
            "node-1 and node-3 have equal states, and accept a write",
            f"write accepted: {write_delay is not None}; /readyz: {readiness}; after the return of node-2, "
            f"diverged: {diverged_names}, all ready: {has_recovered}",
        )


run_reproduction(reproduce_bug)
