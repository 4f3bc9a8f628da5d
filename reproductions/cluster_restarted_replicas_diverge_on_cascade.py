#!/usr/bin/env python3
"""After a rolling restart, one fault proof that orphans over 1,024 claims gives each replica another state, and all stop serving (B5, B6, A7).

A wrong claim gets 1,300 children. Two of their proposers are eliminated in turn, and one replica is restarted with SIGTERM after each
elimination. Then the wrong claim is convicted. The control restarts nothing. With --one-restart only node-1 is restarted.
"""

import sys
import time

from lib.cluster import TournamentCluster
from lib.replication import IS_CONTROL, run_reproduction


def reproduce_bug():
    restarted_names = [] if IS_CONTROL else ["node-1"] if "--one-restart" in sys.argv else ["node-1", "node-2"]
    with TournamentCluster("--window 1h") as cluster:
        cluster.start_tournament(epoch_count=2)
        creator, attacker, *accomplices = (cluster.create_bonded_identity() for _ in range(4))
        parent = cluster.propose_random_claims(creator, cluster.genesis_id, 1)[0]
        for identity, claim_count in ((attacker, 100), (accomplices[0], 1), (accomplices[1], 1)):
            cluster.propose_random_claims(identity, parent, claim_count)
        for accomplice, name in zip(accomplices, cluster.nodes):
            cluster.convict_claims(cluster.propose_random_claims(accomplice, cluster.genesis_id, 1))
            cluster.propose_random_claims(attacker, parent, 600)
            time.sleep(2.5)  # Each replica flushes its state within a second of so many writes.
            if name in restarted_names:
                cluster.restart_replica(name)
        cluster.convict_claims([parent])
        time.sleep(3)
        write_delay = cluster.measure_write_delay(cluster.nodes, 15)
        diverged_names = [name for name in cluster.nodes if "state diverged" in cluster.read_log(name)]
        for name in cluster.nodes:
            print(name, *cluster.get_readiness(name))
        actual = f"diverged: {diverged_names}; " + ("no write within 15 s" if write_delay is None else "a write was accepted")
        return write_delay is not None and not diverged_names, "no replica diverges, and the cluster accepts a write", actual


run_reproduction(reproduce_bug)
