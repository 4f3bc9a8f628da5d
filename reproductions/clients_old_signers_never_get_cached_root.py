#!/usr/bin/env python3
"""After one voter is replaced, a verifier that pins the old signers never gets a root, although two of those three are up.

node-4 replaces node-1. Later, the rollup node of node-3 is unreachable for 3 s while epoch 2 resolves. Every replica
caches the certificate of node-2 and node-4, and keeps serving it after node-3 can sign again.
With --control, the rollup node stays reachable.
"""

import json
import re
import signal
import time

from lib.clients import IS_CONTROL, ApiDeployment, DelayProxy, run_reproduction
from lib.harness import call_rpc
from lib.reports import Identity, poll_until

VOTERS = ("node-2", "node-3", "node-4")
RECOVERY_TIMEOUT_S = 20


def reproduce():
    proposer = Identity()
    with ApiDeployment(f"--vanguards {proposer.address}") as deployment:
        deployment.deposit_bond(proposer.address)
        deployment.seal_epochs(1)
        deployment.resolve_epoch(proposer, 1)
        old_signers = deployment.call_arbiter("getConfig")["signers"]
        deployment.start_services("bridge-1")  # It runs on with the old signers, like any verifier that is not updated yet.
        deployment.wait_until_ready("bridge-1")

        deployment.check_command("init", "--dir", ".", "--add-node", "127.0.0.1")
        deployment.load_instances()
        deployment.start_services("node-4")
        deployment.stop_services("node-1", signal_number=signal.SIGTERM)
        deployment.check_command("init", "--dir", ".", "--remove", "node-1")
        deployment.check_command("governance", "draft", "--deployment", "--output", "action.toml")
        deployment.sign_action("action.toml", 1, 2)
        deployment.check_command("apply", "action.toml")

        rollup_proxy = deployment.enter_context(DelayProxy(deployment.instances["rollup-1"]["rpcAddress"]))
        deployment.set_config("node-3", rollup_urls=[rollup_proxy.url])
        for name in VOTERS:
            deployment.stop_services(name, signal_number=signal.SIGTERM)
            deployment.start_services(name)
            deployment.wait_until_ready(*VOTERS)
        network = (deployment.directory / "network.toml").read_text()
        (deployment.directory / "old.toml").write_text(re.sub(r"(?m)^signers = .*$", f"signers = {json.dumps(old_signers)}", network))
        deployment.check_command("roots", "1", "--network", "old.toml")

        if not IS_CONTROL:
            rollup_proxy.is_open.clear()
        deployment.seal_epochs(2)
        deployment.resolve_epoch(proposer, 2)
        time.sleep(1)
        rollup_proxy.is_open.set()
        deployment.seal_epochs(3)
        deployment.resolve_epoch(proposer, 3)
        deployment.wait_until_ready(*VOTERS)
        deployment.check_command("roots", "2")

        def get_bridge_epoch():
            return int(call_rpc(deployment.get_url("bridge-1"), "bridge_getStatus")["epoch"], 16)

        poll_until(lambda: get_bridge_epoch() == 3, RECOVERY_TIMEOUT_S)
        results = {epoch: deployment.run_command("roots", str(epoch), "--network", "old.toml") for epoch in (1, 2, 3)}
        failures = {epoch: result.stderr.strip() for epoch, result in results.items() if result.returncode}
        return (
            not failures and get_bridge_epoch() == 3,
            "with two of their three signers up, the command verifies epochs 1 to 3 and the bridge accepts epoch 3",
            f"failures of the command: {failures}; the bridge is at epoch {get_bridge_epoch()}, /readyz {deployment.get_readiness('bridge-1')}",
        )


run_reproduction(reproduce)
