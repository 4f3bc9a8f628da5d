#!/usr/bin/env python3
"""An account without a pending proposal must be able to withdraw.

A stranger deposits 1 wei for it in each L1 block, and the owner's link to the replicas has a one-way delay of DELAY_S.
--control makes those deposits for another account.
"""

import contextlib
import select
import socket
import time

from lib.connectors import PortalDeployment, run_reproduction
from lib.reports import TcpProxy, encode_call

DELAY_S, ATTEMPT_COUNT = 0.7, 4


class SlowLink(TcpProxy):
    def finish_request(self, client, _):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target, contextlib.suppress(OSError):
            destinations = {client: target, target: client}
            while sources := select.select(list(destinations), [], [], 30)[0]:
                time.sleep(DELAY_S)
                for source in sources:
                    if not (data := source.recv(1 << 18)):
                        return
                    destinations[source].sendall(data)


def run_case(is_control):
    with PortalDeployment("--window 1s") as deployment:
        l1, link = deployment.l1, deployment.enter_context(SlowLink(deployment.instances["node-1"]["rpcAddress"]))
        account = l1.funder.address if is_control else deployment.instances["prover-1"]["signer"]
        deposit = {"recipient": deployment.contracts["bondVault"], "value": 1, "data": encode_call("deposit(address)", account), "gas": 200_000}
        for _ in range(4):
            l1.send_transactions(l1.funder, deposit)
        for failure_count in range(ATTEMPT_COUNT):
            command = deployment.start_command(
                "withdraw", "withdraw", "--timeout", "20s", "--rpc-url", link.url, "--keystore", deployment.directory / "prover-1/key.json"
            )
            while command.poll() is None:
                l1.send_transactions(l1.funder, deposit)
            if command.returncode == 0:
                break
        print(deployment.read_log("withdraw").strip())
        failure_count += command.returncode != 0
        return failure_count == 0, "`arbiter withdraw` succeeds", f"it failed {failure_count} times in a row"


run_reproduction(run_case)
