#!/usr/bin/env python3
"""A restart undoes an acknowledged change of the voters that is the log's last entry, so an intact majority elects no leader (B6, J10).

The fourth voter is removed and shut down. The other three are killed, and two return. With --two-voters there is no fault: one of two
voters is removed, and the other is restarted with SIGTERM. In the control one deposit follows the removal.
"""

import signal
import sys
import time

from lib.cluster import TournamentCluster
from lib.replication import IS_CONTROL, run_reproduction, wait_until

HAS_TWO_VOTERS = "--two-voters" in sys.argv


def reproduce_bug():
    with TournamentCluster(f"--replicas {2 if HAS_TWO_VOTERS else 4}") as cluster:
        cluster.start_replicas()
        *kept_names, removed_name = cluster.nodes
        cluster.submit_action("action.toml", "--signers", ",".join(cluster.instances[name]["signer"] for name in kept_names))
        time.sleep(2)  # A replica flushes its state 1 s after its start, and then every 30 s.
        cluster.check_command("member", "remove", "--name", removed_name, "--confirm-signer-change", *cluster.get_admin_flags("node-1"))
        wait_until(lambda: all(cluster.get_metric(name, "arbiter_replica_voters") == len(kept_names) for name in kept_names), "removal on every voter")
        cluster.stop_services(removed_name, signal_number=signal.SIGTERM)
        if IS_CONTROL:
            cluster.get_result("submit", cluster.sign_deposit(), names=kept_names)
        time.sleep(2)
        cluster.stop_services(*kept_names, signal_number=signal.SIGTERM if HAS_TWO_VOTERS else signal.SIGKILL)
        cluster.start_services(*kept_names[:2])
        write_delay = cluster.measure_write_delay(kept_names[:2], 15)
        members = [member["name"] for member in cluster.get_result("getStatus", names=["node-1"])["members"]]
        actual = "a write was accepted" if write_delay is not None else f"no write within 15 s: {cluster.get_readiness('node-1')[1]}"
        return write_delay is not None, f"{kept_names[:2]}, a majority of {kept_names}, accept a write", f"{actual}; node-1 lists {members}"


run_reproduction(reproduce_bug)
