#!/usr/bin/env python3
"""Adding a host while one voter is down stops all certificates, although `apply` succeeds and three of four voters are ready (C4, L6, J8).

The chain is older than retained_epochs, so the new host's rollup node starts from a snapshot. In the control no voter is down.
With --single-voter there is no fault: a deployment with one host and one voter gets a second of each.
"""

import signal
import sys

from lib.cluster import ChangingCluster
from lib.history import SCRATCH, Client, poll_until, run_scenario, wait_until

INIT_FLAGS = "--blocks-per-epoch 20 --blocks-per-segment 5 --proof-cost 10ms --window 1s --epoch-interval 500ms"
NEW_HOST, RETAINED_EPOCHS = "127.0.0.14", 8
HAS_SINGLE_VOTER = "--single-voter" in sys.argv and "--control" not in sys.argv


def check_certificates(cluster, is_control):
    client, running_voters = Client(cluster, "client", 5), cluster.list_names("node")[-2:]

    def get_resolved_epoch():
        return int(client.get_result(running_voters, "arbiter_getSummary")["resolvedEpoch"], 16)

    def is_certified(epoch):
        return any(client.call_method(name, "arbiter_getRoot", hex(epoch)).get("result") for name in running_voters)

    def start_and_wait(*names):
        cluster.start_services(*names)
        if causes := cluster.wait_until_ready(names):
            raise RuntimeError(f"not ready: {causes}")

    for name in cluster.list_names("rollup"):
        cluster.set_config(name, retained_epochs=RETAINED_EPOCHS)
    start_and_wait(*cluster.list_names("node"), *cluster.list_names("rollup"))
    cluster.check_command("apply")
    cluster.start_services("proposer-1")
    wait_until(lambda: is_certified(RETAINED_EPOCHS + 4), "certificate of an epoch after retained_epochs")
    if not is_control and not HAS_SINGLE_VOTER:
        cluster.stop_services("node-1")
    epoch = get_resolved_epoch() + 2
    wait_until(lambda: is_certified(epoch), "certificate before the change")

    cluster.change_files("--add-rollup", NEW_HOST)
    new_rollup = cluster.install_files()[0][0]
    cluster.set_config(new_rollup, retained_epochs=RETAINED_EPOCHS)
    cluster.start_services(new_rollup)
    wait_until(lambda: client.call_method(new_rollup, "optimism_outputAtBlock", "0x14").get("result", {}).get("copied"), "snapshot of the new rollup node")
    cluster.change_files("--add-node", NEW_HOST)
    added_names, changed_names = cluster.install_files()
    cluster.start_services(*added_names)
    cluster.check_command("governance", "draft", "--deployment", "--output", "action.toml")
    for number in (1, 2):
        cluster.check_command("governance", "sign", "--genesis", "genesis.toml", "--keystore", f"admin/governor-{number}.json", "action.toml")
    result = cluster.run_command("apply", "action.toml", timeout=20)
    print(result.stdout, result.stderr)
    for name in changed_names if result.returncode == 0 else ():
        if name in cluster.processes:
            cluster.stop_services(name, signal_number=signal.SIGTERM)
            start_and_wait(name)

    epoch = get_resolved_epoch() + 2
    wait_until(lambda: get_resolved_epoch() >= epoch, f"resolution of epoch {epoch}")
    has_certificate = poll_until(lambda: is_certified(epoch), 12)
    for name in running_voters + added_names:
        print(name, cluster.get_readiness(name) or "ready", client.get_result([name], "arbiter_getStatus")["rootCheck"])
    return (
        has_certificate,
        "each resolved root gets a certificate, as it did before the change",
        f"apply exited with {result.returncode}; epoch {get_resolved_epoch()} has resolved; epoch {epoch} has a certificate: {has_certificate}",
    )


def reproduce_bug(is_control):
    host_count = 1 if HAS_SINGLE_VOTER else 3
    cluster = ChangingCluster(SCRATCH / "cluster", [*INIT_FLAGS.split(), "--replicas", host_count], host_count=host_count)
    try:
        return check_certificates(cluster, is_control)
    finally:
        cluster.close()


run_scenario(reproduce_bug)
