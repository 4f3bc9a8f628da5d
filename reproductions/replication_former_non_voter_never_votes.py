#!/usr/bin/env python3
"""A learner that has the name of a removed non-voting replica never becomes a voter, and nothing gives the cause (J10).

node-4 is removed, gets a voter's certificate and the governors' approval, and is added as a voter. In the control it never ran as a
non-voting replica.
"""

import shutil
import time

from lib.replication import IS_CONTROL, Cluster, poll_until, run_reproduction, run_tool


def reproduce_bug():
    with Cluster("") as cluster:
        voters = list(cluster.nodes)
        run_tool(cluster.binary, "init", "--dir", cluster.directory, "--add-non-voting-node", "127.0.0.1")
        cluster.load_instances()
        member, admin_flags = cluster.instances["node-4"], cluster.get_admin_flags("node-1")
        addition = ["member", "add", "--name", "node-4", "--address", member["peerAddress"], "--signer", member["signer"], *admin_flags]
        cluster.start_replicas(*voters)
        if not IS_CONTROL:
            cluster.check_command(*addition, "--non-voting")
            cluster.start_replicas("node-4")
            time.sleep(1)
            cluster.stop_services("node-4")
            cluster.check_command("member", "remove", "--name", "node-4", *admin_flags)
        cluster.check_command("certificate", "issue", "--ca-dir", "admin/ca", "--name", "node-4", "--role", "replica", "--output", "issued")
        for file_name in ("tls.crt", "tls.key"):
            shutil.copy(cluster.directory / "issued" / file_name, cluster.directory / "node-4" / file_name)
        cluster.submit_action("action.toml", "--signers", ",".join(cluster.instances[name]["signer"] for name in cluster.nodes))
        expected = "the addition is refused, or node-4 votes once it has caught up"
        if cluster.run_command(*addition).returncode:
            return True, expected, "the addition was refused"
        cluster.start_replicas("node-4")
        is_voter = poll_until(lambda: cluster.get_metric("node-1", "arbiter_replica_voters") == 4, 15)
        return is_voter, expected, cluster.check_command("member", "list", *admin_flags).splitlines()[-1]


run_reproduction(reproduce_bug)
