#!/usr/bin/env python3
"""A power loss soon after a restore destroys every data directory, with its acknowledged submissions (A9, B1, B6).

docs/backup.md copies the never-started directories of `restore` to their hosts without a sync, and the replica never syncs
those files either. The disks keep all that was synced. The control runs `sync` after the copy.
"""

import shutil
import time

from lib.replication import IS_CONTROL, Cluster, poll_until, print_step, run_reproduction

DEPOSIT_COUNT = 10


def reproduce_bug():
    with Cluster("") as cluster:
        cluster.start_replicas()
        cluster.check_command("backup", *cluster.get_admin_flags("node-1"), "--output", "arbiter.backup")
        cluster.stop_services(*cluster.nodes)
        cluster.check_command("restore", "--genesis", "genesis.toml", "--source", "arbiter.backup", "--no-bridge", "--output", "restored")
        for name in cluster.nodes:
            cluster.get_data_path(name).rename(cluster.directory / name / "data.old")
            shutil.copytree(cluster.directory / "restored" / name, cluster.get_data_path(name))
        volumes = [cluster.move_to_volume(name, 64, is_synced=IS_CONTROL) for name in cluster.nodes]
        cluster.start_replicas()
        for _ in range(DEPOSIT_COUNT):
            cluster.call_arbiter("submit", cluster.sign_deposit())
        time.sleep(5)
        for volume in volumes:
            volume.drop_unsynced_writes()
        cluster.stop_services(*cluster.nodes)
        for volume in volumes:
            volume.unmount_volume()
            volume.mount_volume()
        print_step(f"power loss, 5 s after {DEPOSIT_COUNT} deposits were acknowledged")
        cluster.start_services(*cluster.nodes)
        has_resumed = poll_until(lambda: cluster.get_counter("depositCount") == DEPOSIT_COUNT, 20)
        return has_resumed, f"the cluster resumes with {DEPOSIT_COUNT} deposits", {name: cluster.get_readiness(name) for name in cluster.nodes}


run_reproduction(reproduce_bug)
