#!/usr/bin/env python3
"""A rolled-back voter does not vote while a non-voting replica that has seen its later progress is reachable (B1, B7, KD25).

node-2 is down. node-1's volume is snapshotted, the non-voting node-4 is added, and node-1 and node-3 acknowledge a deposit.
node-3 dies, node-2 returns, and node-1 starts from the snapshot. node-4 runs throughout, DELAY_MS away in each direction.
With --control node-4 is added before the snapshot.
"""

import os
import shutil
import time

from lib.replication import IS_CONTROL, Cluster, DelayProxy, print_step, run_reproduction, run_tool
from lib.reports import generate_hash, poll_until

DELAY_MS = int(os.environ.get("DELAY_MS", 40))


def add_non_voter(cluster):
    run_tool(cluster.binary, "init", "--dir", cluster.directory, "--add-non-voting-node", "127.0.0.1")
    cluster.load_instances()
    proxies = {name: DelayProxy(cluster.instances[name]["peerAddress"]) for name in ("node-1", "node-4")}
    for proxy in proxies.values():
        proxy.delay_s = DELAY_MS / 1000
    cluster.set_config("node-4", **{"node-1": proxies["node-1"].address})
    cluster.start_services("node-4")
    member_flags = ("--name", "node-4", "--signer", cluster.instances["node-4"]["signer"], "--address", proxies["node-4"].address)
    cluster.check_command("member", "add", "--non-voting", *member_flags, *cluster.get_admin_flags("node-3"))
    cluster.wait_until_ready("node-4")


def run_case():
    with Cluster("--window 1h") as cluster:
        image, snapshot, volume = (cluster.directory / name for name in ("volume.img", "snapshot.img", "volume"))
        volume.mkdir()
        run_tool("truncate", "-s", "128M", image)
        run_tool("mkfs.ext4", "-q", "-I", "256", image)
        run_tool("mount", "-o", "loop", image, volume)
        cluster.callback(run_tool, "umount", "--lazy", volume)
        shutil.copytree(cluster.directory / "node-1/data", volume / "data")
        cluster.set_config("node-1", data_dir=str(volume / "data"))
        cluster.start_replicas()
        cluster.stop_services("node-2")
        cluster.measure_write_delay(["node-1"], 20)
        if IS_CONTROL:
            add_non_voter(cluster)
            time.sleep(1)
        configuration = (cluster.directory / "node-1/config.toml").read_text()
        run_tool("fsfreeze", "-f", volume)
        run_tool("cp", "--sparse=always", image, snapshot)
        run_tool("fsfreeze", "-u", volume)
        cluster.measure_write_delay(["node-1"], 20)
        if not IS_CONTROL:
            add_non_voter(cluster)
        account = generate_hash()[:42]
        deposit = cluster.sign_deposit(account)
        if not poll_until(lambda: cluster.call_replica("node-1", "submit", deposit)[0], 20):
            raise RuntimeError("the deposit was not acknowledged")
        time.sleep(2)

        cluster.stop_services("node-1", "node-3")
        run_tool("umount", volume)
        snapshot.rename(image)
        run_tool("mount", "-o", "loop", image, volume)
        (cluster.directory / "node-1/config.toml").write_text(configuration)
        cluster.start_services("node-2")
        time.sleep(3)
        cluster.start_services("node-1")
        print_step("node-1 has started from the snapshot")
        deadline, answer = time.monotonic() + 8, None
        while not answer and time.monotonic() < deadline:
            answer = cluster.call_replica("node-2", "getAccount", account, timeout=1)[0]
            time.sleep(0.005)
        print_step(f"node-2 answers {answer}")
        time.sleep(2)
        print_step(f"node-1: {cluster.get_readiness('node-1')}")
        cluster.start_services("node-3")
        time.sleep(8)
        balances = {}
        for name in cluster.nodes:
            result, reason = cluster.call_replica(name, "getAccount", account, timeout=3)
            balances[name] = reason or int(result["balance"], 16)
            print_step(f"{name}: {cluster.get_readiness(name)}")
        is_safe = not answer and all(isinstance(balance, int) and balance > 0 for balance in balances.values())
        actual = f"before node-3's return, node-2 answers the balance {answer and answer['balance']}; afterwards: {balances}"
        return is_safe, "node-1 is suspect before it votes, and every replica has the deposit once node-3 is back", actual


run_reproduction(run_case)
