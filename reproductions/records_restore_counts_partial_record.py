#!/usr/bin/env python3
"""A restore must pause releases if it lacks the complete record of a bridge that may have paid (J21, G1).

bridge-1 is down while bridge-2 pays a withdrawal. bridge-2 loses its disk, and is catching up over a slow link when the replicas are lost.
The operator passes one --bridge for each bridge. With --control bridge-2 has caught up.
With --payer bridge-2 stays down, and the second record is the JSON file of an own payer that stopped together with bridge-1.
"""

import json
import select
import shutil
import socket
import sys
import time

from lib.harness import wait_until
from lib.records import RecordsDeployment
from lib.reports import NODES, Identity, TcpProxy, check_condition, request_url
from lib.restore import IS_CONTROL, run_reproduction
from lib.runbooks import claim_withdrawal, get_control, terminate_services, wait_for_next_epoch


class DelayingProxy(TcpProxy):
    """Delays each response by 0.4 s."""

    def finish_request(self, client, _):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target:
            delayed = []
            while not self.is_dropping:
                while delayed and delayed[0][0] <= time.monotonic():
                    client.sendall(delayed.pop(0)[1])
                for source in select.select([client, target], [], [], 0.02)[0]:
                    if not (data := source.recv(1 << 18)):
                        return
                    if source is client:
                        target.sendall(data)
                    else:
                        delayed.append((time.monotonic() + 0.4, data))


def save_payer_record(deployment):
    record = {name.lower(): deployment.list_items("get" + name) for name in ("Roots", "Deposits", "Payouts", "Releases", "Governance")}
    checkpoints = {root["claimId"]: deployment.call_arbiter("getCheckpoints", root["claimId"]) for root in record["roots"]}
    record.update(genesisHash=deployment.genesis_id, checkpoints=checkpoints, bridge=get_control(deployment))
    (deployment.directory / "payer.json").write_text(json.dumps(record))


def interrupt_catch_up(deployment):
    terminate_services(deployment, "bridge-2")
    shutil.rmtree(deployment.directory / "bridge-2/data")
    proxy = deployment.enter_context(DelayingProxy(deployment.instances["node-1"]["rpcAddress"]))
    deployment.set_config("bridge-2", arbiter_urls=[proxy.url])
    deployment.start_services("bridge-2")
    wait_until(lambda: request_url(deployment.get_url("bridge-2"))[0] != 0, "the start of bridge-2", 30)
    wait_until(lambda: deployment.call_bridge("getStatus", name="bridge-2")["control"]["open"], "the first summary of bridge-2", 30)
    if IS_CONTROL:
        deployment.wait_for_record("bridge-2")
    proxy.is_dropping = True
    deployment.stop_services(*NODES)
    check_condition(IS_CONTROL or deployment.call_bridge("getStatus", name="bridge-2")["releaseCount"] == "0x0", "bridge-2 has caught up")


def run_case():
    uses_payer = "--payer" in sys.argv and not IS_CONTROL
    with RecordsDeployment() as deployment:
        deployment.start_settlement("bridge-1", "bridge-2")
        deployment.wait_for_counter("resolvedEpoch", 1)
        deployment.save_backup()
        withdrawal_hash = deployment.start_withdrawal(Identity().address)
        wait_for_next_epoch(deployment, "bridge-1", "bridge-2")
        terminate_services(deployment, "bridge-1")
        save_payer_record(deployment)
        check_condition(*claim_withdrawal(deployment, withdrawal_hash, "bridge-2"))
        if not uses_payer:
            interrupt_catch_up(deployment)
        deployment.stop_all()

        expected = "the restore refuses or pauses releases, or the paid withdrawal is not released again"
        second_record = ("--bridge", "payer.json") if uses_payer else deployment.copy_record("bridge-2")
        if deployment.run_restore(*deployment.copy_record("bridge-1"), *second_record).returncode != 0:
            return True, expected, "the restore refused"
        deployment.start_replicas()
        if get_control(deployment).get("paused"):
            return True, expected, "releases are paused"
        deployment.start_settlement("bridge-1")
        deployment.wait_until_ready("rollup-1", "bridge-1")
        is_released, output = claim_withdrawal(deployment, withdrawal_hash)
        return not is_released, expected, f"releases are not paused; second claim: {output}"


run_reproduction(run_case)
