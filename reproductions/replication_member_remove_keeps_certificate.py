#!/usr/bin/env python3
"""`member remove` succeeds without revoking the certificate, if the voter that serves it has restarted since the member stopped (J10).

The removed replica then connects again and downloads the whole state. The control leaves out the restart of the voter.
"""

import shutil
import signal
import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction, run_tool


def reproduce_bug():
    with Cluster("") as cluster:
        voters = list(cluster.nodes)
        run_tool(cluster.binary, "init", "--dir", cluster.directory, "--add-non-voting-node", "127.0.0.1")
        cluster.load_instances()
        member, admin_flags = cluster.instances[cluster.nodes[-1]], cluster.get_admin_flags("node-1")
        name = member["name"]
        cluster.start_replicas(*voters)
        cluster.check_command("member", "add", "--name", name, "--address", member["peerAddress"], "--signer", member["signer"], "--non-voting", *admin_flags)
        cluster.start_replicas(name)
        time.sleep(1)
        cluster.stop_services(name)
        if not IS_CONTROL:
            cluster.stop_services("node-1", signal_number=signal.SIGTERM)
            cluster.start_replicas("node-1")
        removal = cluster.run_command("member", "remove", "--name", name, *admin_flags)
        print_step(f"member remove: exit status {removal.returncode}\n{removal.stdout}{removal.stderr}")
        expected = "the removal fails, or the removed replica's certificate is refused"
        if removal.returncode:
            return True, expected, "the removal failed"
        shutil.rmtree(cluster.get_data_path(name))
        cluster.start_services(name)
        has_downloaded = poll_until(lambda: cluster.get_metric(name, "arbiter_replica_recoveries_total") > 0, 8)
        revoked = cluster.call_arbiter("getConfig").get("revokedCertificates")
        return not has_downloaded, expected, f"revoked certificates: {revoked}; the removed replica downloaded the state: {has_downloaded}"


run_reproduction(reproduce_bug)
