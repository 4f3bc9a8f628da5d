#!/usr/bin/env python3
"""KD24: a replica with a flipped bit beyond the first 256 MiB of its tables joins as intact (B7, B6).

It counts as ready when another voter is removed. Once the damage is found, one intact voter of two remains, and the cluster waits for good.
The control flips a bit in the first table.
"""

import shutil

from lib.replication import IS_CONTROL, Cluster, print_step, run_reproduction
from lib.reports import check_condition, poll_until


def reproduce_bug():
    with Cluster(Cluster.LARGE_CLAIM_FLAGS) as cluster:
        cluster.set_config("node-1", public_bandwidth_mbps=2000)
        cluster.move_out_of_instance("node-1")
        cluster.start_replicas()
        cluster._bond_agents()
        cluster.stop_services("node-3")
        cluster.measure_write_delay(["node-1"], 10)
        cluster.propose_large_claims(255)
        shutil.rmtree(cluster.get_data_path("node-3"))  # A snapshot moves the bodies of the claims from the log into tables.
        cluster.start_replicas("node-3")
        cluster.stop_services("node-3")
        tables = sorted(path for path in cluster.get_data_path("node-3").glob("generation-*/state/*.sst") if path.stat().st_size > 4 << 20)
        check_condition(sum(path.stat().st_size for path in tables) > 268 << 20, "the state is smaller than 268 MiB")
        with open(tables[0 if IS_CONTROL else -1], "r+b") as table:
            table.seek(2 << 20)
            byte = table.read(1)[0]
            table.seek(2 << 20)
            table.write(bytes([byte ^ 1]))
        cluster.start_replicas("node-3")
        print_step(f"node-3 is ready, after {cluster.get_metric('node-3', 'arbiter_replica_recoveries_total'):.0f} recoveries")
        print_step(f"removal of node-1: exit status {cluster.change_deployment('--remove', 'node-1').returncode}")
        # The manual asks for a backup after each change. It reads the table sooner than the scrub does.
        cluster.run_command("backup", *cluster.get_admin_flags("node-3"), "--output", "arbiter.backup")
        has_resumed = poll_until(lambda: cluster.call_replica("node-2", "submit", cluster.sign_deposit())[0], 20)
        return has_resumed, "the cluster accepts writes", {name: cluster.get_readiness(name) for name in cluster.nodes}


run_reproduction(reproduce_bug)
