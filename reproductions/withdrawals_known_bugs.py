#!/usr/bin/env python3
"""Reproduces one known bug of the rollup or the bridge. Usage: withdrawals_known_bugs.py CASE [--control]. It needs root."""

import contextlib
import re
import shutil
import sys

from lib.reports import ETHER, ROLLUP_NODES, Identity, poll_until
from lib.withdrawals import BLOCKS_PER_EPOCH, BRIDGES, HostsDeployment, LoopDisk, enter_namespaces, run_reproduction, wait_until

GUARDIAN, VALUE = ("--keystore", "admin/guardian.json"), 1000
RELEASE_TYPE = "Release(address sender,bytes32 withdrawalHash,uint64 epoch,address target,uint256 value,bool imported,uint64 nonce)"


def submit_guardian_release(deployment, withdrawal):
    claim, fields = deployment.build_claim(withdrawal), withdrawal["withdrawal"]
    release = {
        "withdrawalHash": withdrawal["hash"],
        "epoch": claim.pop("l2OutputIndex"),
        "target": fields["target"],
        "value": fields["value"],
        "imported": False,
        "nonce": "0x1",
    }
    guardian = deployment.load_identity(deployment.directory / "admin/guardian.json")
    deployment.call_arbiter("submit", deployment.sign_submission(guardian, {"release": {**release, "proof": claim}}, RELEASE_TYPE, *release.values()))


def withdraw_on_unreplicated_node(deployment, is_control, first_removed_table="replication"):
    """Restarts rollup-3 empty and, unless is_control, without [replication]. Returns its withdrawal, or None if it refuses."""
    deployment.start_and_wait(*ROLLUP_NODES, "bridge-1")
    deployment.send_payment(deployment.user, Identity().address, VALUE)
    wait_until(lambda: deployment.get_counter("sealedEpoch") >= 2, "the seal of epoch 2", 30)
    deployment.terminate_services("rollup-3")
    shutil.rmtree(deployment.get_data_directory("rollup-3"))
    if not is_control:
        path = deployment.directory / "rollup-3/config.toml"
        path.write_text(re.split(rf"(?m)^\[{first_removed_table}\]", path.read_text())[0])
        deployment.set_config("rollup-3", epoch_limit=1000)
    deployment.start_services("rollup-3")
    poll_until(lambda: deployment.is_ready("rollup-3"), 20)
    with contextlib.suppress(OSError):
        return deployment.start_withdrawal(deployment.user, Identity().address, VALUE, node="rollup-3")


def check_kd46(is_control):
    with HostsDeployment() as deployment:
        withdrawal = withdraw_on_unreplicated_node(deployment, is_control)
        is_lost = withdrawal is not None and deployment.get_withdrawal(withdrawal["transactionHash"]) is None
        return not is_lost, "an acknowledged withdrawal is in the chain that settles", f"acknowledged and absent: {is_lost}"


def check_kj3(is_control):
    with HostsDeployment() as deployment:
        withdrawal = withdraw_on_unreplicated_node(deployment, is_control, "sequencer")  # Without seals the node has no witness.
        is_shown = withdrawal is not None and deployment.run_command("withdrawal", "status", withdrawal["hash"]).returncode == 0
        has_majority = withdrawal is not None and deployment.get_withdrawal(withdrawal["transactionHash"]) is not None
        return is_shown == has_majority, "status shows only a withdrawal that a majority has", f"shown: {is_shown}; a majority has it: {has_majority}"


def check_kj6(is_control):
    with contextlib.ExitStack() as disks, HostsDeployment("--blocks-per-epoch 1000 --epoch-interval 200s") as deployment:
        disk = disks.enter_context(LoopDisk(deployment.get_data_directory("rollup-2")))
        deployment.start_and_wait(*ROLLUP_NODES)
        wait_until(lambda: deployment.get_head("rollup-3") >= 15, "block 15", 30)
        deployment.stop_services("rollup-3")
        disk.take_snapshot()
        withdrawal = deployment.start_withdrawal(deployment.user, Identity().address, ETHER)
        deployment.stop_services("rollup-1", "rollup-2")
        if not is_control:
            disk.restore_snapshot()
        deployment.start_services("rollup-2", "rollup-3")
        is_ready = poll_until(lambda: deployment.is_ready("rollup-2"), 20)
        is_lost = is_ready and deployment.get_withdrawal(withdrawal["transactionHash"], "rollup-2") is None
        return not is_lost, "the nodes wait, or have the acknowledged withdrawal", f"ready: {is_ready}; lost: {is_lost}"


def check_kj9(is_control):
    epoch_count = 60
    with HostsDeployment("--epoch-interval 0s --window 1s") as deployment:
        for name in ROLLUP_NODES:
            deployment.set_config(name, retained_epochs=15, epoch_limit=epoch_count)
        deployment.start_and_wait(*ROLLUP_NODES)
        deployment.stop_services("rollup-3")
        deployment.start_services("proposer-1")
        wait_until(lambda: deployment.get_counter("resolvedEpoch") == epoch_count, "resolution of every epoch", 40)
        deployment.terminate_services("proposer-1", "rollup-1")
        deployment.start_and_wait("rollup-1")  # The restart empties its block cache.
        if not is_control:
            deployment.start_process(
                "strace",
                [
                    "strace",
                    "-f",
                    "-o",
                    "/dev/null",
                    "-e",
                    "trace=pread64",
                    "-e",
                    "inject=pread64:delay_enter=600s",
                    *(f"--trace-path={path}" for path in deployment.get_data_directory("rollup-1").glob("chain/*.sst")),
                    "-p",
                    str(deployment.processes["rollup-1"].pid),
                ],
            )
            wait_until(lambda: "attached" in deployment.read_log("strace"), "attachment of strace", 10)
        deployment.start_services("rollup-3")
        is_ready = poll_until(lambda: deployment.is_ready("rollup-3"), 75)
        return is_ready, "rollup-3 catches up within 75 s, although reads of rollup-1's tables stall", deployment.get_readiness("rollup-3")[1]


def check_kd7(is_control):
    with HostsDeployment() as old:
        old.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        old.wait_for_hold(1, ["bridge-1"])
        anchor_root, target = old.call_arbiter("getRoot", "0x1")["root"], Identity().address
        if not is_control:
            old.terminate_services("node-3", "rollup-2")  # Later roots resolve without a certificate.
        withdrawal = old.start_withdrawal(old.user, target, VALUE)
        wait_until(lambda: old.get_counter("resolvedEpoch") >= withdrawal["epoch"], "resolution of the withdrawal's epoch", 40)
        submit_guardian_release(old, withdrawal)
        new = old.enter_context(
            HostsDeployment(
                f"--anchor-block {BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {old.directory}/rollup-1/config.toml",
                "127.0.0.5,127.0.0.6,127.0.0.7",
            )
        )
        old.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.move(old.get_data_directory(name), new.get_data_directory(name))
        new.start_services(*ROLLUP_NODES, "proposer-1", "bridge-1")
        old.check_command("bridge", "deny", *GUARDIAN, "--all")
        imported = new.run_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
        if match := re.search(r"successor_epoch = (\d+)", imported.stderr):
            old.terminate_services("bridge-1")
            for name in BRIDGES:
                path = old.directory / name / "config.toml"
                path.write_text(match[0] + "\n" + path.read_text())
            old.start_services(*BRIDGES)
            old.wait_for_hold(1)
            new.check_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
            imported.returncode = 0
            poll_until(lambda: False, 8)  # A restarted bridge with an unpaid release answers `recovering` for 5 s.
        claim = new.run_command("withdrawal", "claim", "--wait", "--timeout", "30s", withdrawal["hash"])
        balances = [deployment.get_bridge_balance("bridge-1", target) for deployment in (old, new)]
        return (
            imported.returncode != 0 or sum(balances) == VALUE,
            "the import refuses, or the withdrawal is paid once",
            f"import exits {imported.returncode}; balances {balances}; claim: {(claim.stderr + claim.stdout).strip().splitlines()[-1]}",
        )


def check_kd15(is_control):
    with HostsDeployment("--hold 1h") as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, *BRIDGES, "proposer-1")
        target = Identity().address
        withdrawal = deployment.start_withdrawal(deployment.user, target, VALUE)
        wait_until(lambda: deployment.get_counter("resolvedEpoch") >= withdrawal["epoch"], "resolution of the withdrawal's epoch", 40)
        deployment.check_command("bridge", "pause", *GUARDIAN)
        if not is_control:
            with contextlib.suppress(OSError):
                submit_guardian_release(deployment, withdrawal)
        poll_until(lambda: all(deployment.get_bridge_balance(name, target) for name in BRIDGES), 5)
        balances = [deployment.get_bridge_balance(name, target) for name in BRIDGES]
        return not any(balances), "no bridge credits a release during a pause and a hold of one hour", f"balances {balances}"


def check_kd37(is_control):
    with HostsDeployment() as deployment:
        deployment.start_and_wait(*ROLLUP_NODES)
        for _ in range(1 if is_control else 2):
            deployment.terminate_services("rollup-3")
            for path in deployment.get_data_directory("rollup-3").glob("chain/MANIFEST-*"):
                path.unlink()
            deployment.start_services("rollup-3")
            exit_count = deployment.supervise_services(["rollup-3"], 12, lambda: deployment.is_ready("rollup-3"))
        return deployment.is_ready("rollup-3"), "rollup-3 is ready", f"{exit_count} exits; {deployment.get_last_log_line('rollup-3')[-120:]}"


CASES = {"KJ3": check_kj3, "KJ6": check_kj6, "KJ9": check_kj9, "KD7": check_kd7, "KD15": check_kd15, "KD37": check_kd37, "KD46": check_kd46}
if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    print(f"the first argument must be one of {list(CASES)}")
    sys.exit(2)
enter_namespaces()
run_reproduction(CASES[sys.argv[1]])
