#!/usr/bin/env python3
"""One stolen bridge host must not make an honest bridge pay a release whose root was denied during the hold (G7).

The thief lists a withdrawal with bridge-2's key, and the guardian denies every root during the hold. The thief's bridge, which
is in bridge-1's peer_urls, runs the unchanged program with hold = "0s". With --control it keeps the configured hold.
"""

from lib.harness import wait_until
from lib.reports import ROLLUP_NODES, Identity, check_condition, poll_until
from lib.withdrawals import HostsDeployment, RpcError, run_reproduction

VALUE, HOLD_S = 1000, 15
RELEASE_TYPE = "Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value,bool imported,uint64 nonce)"


def submit_release(deployment, withdrawal):
    claim, fields = deployment.build_claim(withdrawal), withdrawal["withdrawal"]
    release = {"withdrawalHash": withdrawal["hash"], "epoch": claim.pop("l2OutputIndex"), "target": fields["target"], "value": fields["value"]}
    release.update(imported=False, nonce="0x1")
    identity = deployment.load_identity(deployment.directory / "bridge-2/key.json")
    deployment.call_arbiter("submit", deployment.sign_submission(identity, {"release": {**release, "proof": claim}}, RELEASE_TYPE, *release.values()))


def read_balance(deployment, address):
    try:
        return deployment.get_bridge_balance("bridge-1", address)
    except RpcError as error:
        return error.reason


def check_denial(is_control):
    with HostsDeployment(f"--hold {HOLD_S}s") as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-1", "bridge-2", "proposer-1")
        target = Identity().address
        withdrawal = deployment.start_withdrawal(deployment.user, target, VALUE)
        epoch = hex(withdrawal["epoch"])
        wait_until(lambda: deployment.call_service("bridge-1", "bridge_getRoot", epoch), "the withdrawal's root", 40)
        submit_release(deployment, withdrawal)
        deployment.check_command("bridge", "deny", "--keystore", "admin/guardian.json", "--all")
        hold_left_ms = int(deployment.call_service("bridge-1", "bridge_getRoot", epoch)["holdLeftMs"], 16)
        check_condition(hold_left_ms > HOLD_S * 1000 / 3, "the denial came too late")
        deployment.terminate_services("bridge-2")
        if not is_control:
            deployment.set_config("bridge-2", hold="0s")
        deployment.start_services("bridge-2")
        is_paid = poll_until(lambda: read_balance(deployment, target) == VALUE, HOLD_S + 8)
        return (
            not is_paid,
            "bridge-1 never credits the denied release",
            f"denied with {hold_left_ms} ms of the hold left; balance on bridge-1: {read_balance(deployment, target)}",
        )


run_reproduction(check_denial)
