#!/usr/bin/env python3
"""`arbiter audit --strict` checks each root against its certificate, so it must fail if the voters certify no root.

The voters' rollup_urls name a closed port, so every root resolves without a certificate, and no withdrawal can be paid.
With --control the voters keep their rollup_urls.
"""

import signal
import socket

from lib.reports import NODES
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 1s") as deployment, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        if not IS_CONTROL:
            deployment.stop_services(*NODES, signal_number=signal.SIGTERM)
            for name in NODES:
                deployment.set_config(name, rollup_urls=[f"http://127.0.0.1:{closed_port.getsockname()[1]}"])
            deployment.start_replicas()
        deployment.seal_epochs(5)
        deployment.start_services("proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 5)
        status, output = deployment.run_audit("--strict")
        print(output)
        is_certified = deployment.run_command("roots", "--timeout", "5s", "1").returncode == 0
        return (
            (status == 0) == is_certified,
            "the audit passes only if the resolved roots have certificates",
            f"epoch 1 of 5 is certified: {is_certified}; audit exit status {status}",
        )


run_reproduction(run_case)
