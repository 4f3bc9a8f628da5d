#!/usr/bin/env python3
"""`arbiter withdrawal status` must not report a held release of a denied root as an outage.

One bridge key lists a user's valid withdrawal during a hold of an hour, except with --control. The guardian then denies
every root, so no bridge ever credits it.
"""

import re

from lib.harness import wait_until
from lib.reports import ROLLUP_NODES, Identity
from lib.withdrawals import HostsDeployment, run_reproduction

RELEASE_TYPE = "Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value,bool imported,uint64 nonce)"


def submit_release(deployment, withdrawal):
    claim, fields = deployment.build_claim(withdrawal), withdrawal["withdrawal"]
    release = {"withdrawalHash": withdrawal["hash"], "epoch": claim.pop("l2OutputIndex"), "target": fields["target"], "value": fields["value"]}
    release.update(imported=False, nonce="0x1")
    identity = deployment.load_identity(deployment.directory / "bridge-2/key.json")
    deployment.call_arbiter("submit", deployment.sign_submission(identity, {"release": {**release, "proof": claim}}, RELEASE_TYPE, *release.values()))


def check_status(is_control):
    with HostsDeployment("--hold 1h") as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, 1000)
        wait_until(lambda: deployment.call_service("bridge-1", "bridge_getRoot", hex(withdrawal["epoch"])), "the withdrawal's root", 40)
        if not is_control:
            submit_release(deployment, withdrawal)
        deployment.check_command("bridge", "deny", "--keystore", "admin/guardian.json", "--all")
        status = deployment.run_command("withdrawal", "status", withdrawal["hash"])
        state = re.search(r"(?m)^state +(.*)", status.stdout)
        held_count = int(deployment.call_service("bridge-1", "bridge_getStatus").get("heldCount", "0x0"), 16)
        return (
            bool(state) and state[1].startswith("denied"),
            "withdrawal status shows the withdrawal as denied",
            f"heldCount {held_count}; withdrawal status: {state[1] if state else status.stderr!r}",
        )


run_reproduction(check_status)
