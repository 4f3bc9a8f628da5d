#!/usr/bin/env python3
"""Reproduces one documented limit of restores and upgrades: restore_known_limits.py CASE [--control].

The cases whose names start with upgrade_ need arbiter-release-2 in PROGRAM_DIRECTORY.
"""

import contextlib
import shutil
import signal
import sys
import time

from lib.harness import build, wait_until
from lib.reports import NODES, ROLLUP_NODES, check_condition, generate_hash, poll_until
from lib.restore import AGENTS, IS_CONTROL, CustodianDeployment, UpgradedDeployment, run_reproduction


def restore_cluster(deployment, *flags, **options):
    deployment.stop_all()
    check_condition(deployment.run_restore("--no-bridge", *flags, **options).returncode == 0, "the restore refused")
    deployment.start_replicas()


def is_certified(deployment, epoch):
    return deployment.run_command("roots", "--timeout", "12s", str(epoch)).returncode == 0


def check_revoked_key():
    """The control passes the revocation's file."""
    with CustodianDeployment("--window 2s") as deployment:
        deployment.save_backup()
        deployment.submit_action("revoke.toml", "--revoke", deployment.instances["executor-1"]["signer"])
        restore_cluster(deployment, *(("--governance", "revoke.toml") if IS_CONTROL else ()))
        executors = deployment.get_parameters()["executors"]
        return not executors, "the revoked executor has no role", f"executors {executors}"


def check_revoked_certificate():
    """The control takes another backup after the revocation."""
    with CustodianDeployment("--window 2s") as deployment:
        deployment.check_command("certificate", "issue", "--ca-dir", "admin/ca", "--name", "bob", "--role", "operator", "--output", "bob")
        deployment.save_backup()
        deployment.check_command("certificate", "revoke", *deployment.get_admin_flags("node-1"), "--cert", "bob/tls.crt")
        if IS_CONTROL:
            deployment.save_backup()
        restore_cluster(deployment)
        status = deployment.run_command("member", "list", *deployment.get_admin_flags("node-1", "bob")).returncode
        return (
            status != 0,
            "the revoked certificate is refused",
            f"member list: exit status {status}; audit --strict: exit status {deployment.run_audit('--strict')[0]}",
        )


def check_old_majority():
    """The control does not start the old directories again."""
    with CustodianDeployment("--window 1s --vanguards none") as deployment:
        deployment.seal_epochs(1)
        checkpoints = deployment.get_checkpoints(1)
        deployment.save_backup()
        restore_cluster(deployment)
        results = set()
        for claim_checkpoints in (checkpoints, [generate_hash(), *checkpoints[1:]]):
            deployment.seal_epochs(1)
            with contextlib.suppress(OSError):
                deployment.propose_claim(deployment.create_bonded_identity(), deployment.genesis_id, claim_checkpoints)
            deployment.withdraw_bond(deployment.create_bonded_identity())
            deployment.wait_for_counter("resolvedEpoch", 1)
            check_condition(is_certified(deployment, 1), "epoch 1 has no certificate")
            results.add((deployment.call_arbiter("getRoot", "0x1")["claimId"], deployment.list_items("getPayouts")[0]["recipient"]))
            deployment.stop_all()
            for name in () if IS_CONTROL else NODES:
                deployment.set_config(name, data_dir="data.old-1")
            deployment.start_services(*NODES)
            if not IS_CONTROL and poll_until(lambda: not deployment.list_running(), 10):
                check_condition(all("a restore has replaced" in deployment.read_log(name) for name in NODES), "a replica exited for another cause")
                break
            deployment.wait_until_ready(*NODES)
        return len(results) == 1, "one certified claim of epoch 1, and one recipient of payout 1", f"{results}"


def check_uncommitted_resolution():
    """The control restores from a replica of the majority."""
    with CustodianDeployment("--window 6s --vanguards none") as deployment:
        deployment.insert_peer_proxies()
        deployment.seal_epochs(1)
        rival = deployment.sign_proposal(deployment.create_bonded_identity(), deployment.genesis_id, deployment.get_checkpoints(1))
        leader, followers = deployment.get_roles()
        deployment.propose_wrong_claim()
        time.sleep(5.4)
        deployment.set_isolation(leader, True)

        def submit_rival():
            with contextlib.suppress(OSError):
                return deployment.call_arbiter("submit", rival, nodes=followers)

        wait_until(submit_rival, "the majority's acknowledgement of the correct claim", 8)
        time.sleep(1)
        deployment.stop_all()
        deployment.set_isolation(leader, False)
        restore_cluster(deployment, source=f"{followers[0] if IS_CONTROL else leader}/data")
        resolved_epoch = deployment.get_counter("resolvedEpoch")
        return resolved_epoch == 0, "epoch 1 is unresolved, because the majority acknowledged a rival", f"resolved epoch {resolved_epoch}"


def check_undone_elimination():
    """The control takes another backup after the elimination."""
    with CustodianDeployment("--window 30s") as deployment:
        deployment.seal_epochs(1)
        attacker = deployment.propose_wrong_claim()["sender"]
        deployment.save_backup()
        depositor = deployment.create_bonded_identity().address
        deployment.start_services(*AGENTS)
        deployment.wait_for_counter("payoutCount", 2)
        if IS_CONTROL:
            deployment.save_backup()
        restore_cluster(deployment)
        is_eliminated, balance = deployment.is_eliminated(attacker), int(deployment.call_arbiter("getAccount", depositor)["balance"], 16)
        return is_eliminated and balance > 0, "the elimination and the deposit stand", f"eliminated: {is_eliminated}; deposited balance {balance}"


def check_copied_epochs():
    """The control keeps the rollup nodes' directories."""
    with CustodianDeployment("--window 1s --epoch-interval 500ms --rollup-nodes 3") as deployment:
        for name in ROLLUP_NODES:
            deployment.set_config(name, retained_epochs=6)
        deployment.start_services(*ROLLUP_NODES, "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 14)
        for name in () if IS_CONTROL else ROLLUP_NODES:
            deployment.stop_services(name)
            shutil.rmtree(deployment.directory / name / "data")
            deployment.start_services(name)
            deployment.wait_until_ready(name)
            deployment.wait_for_counter("resolvedEpoch", deployment.get_counter("sealedEpoch") + 2)
        deployment.save_backup()
        restore_cluster(deployment)
        deployment.start_services(*ROLLUP_NODES, "proposer-1")
        epoch = deployment.get_counter("sealedEpoch") + 2
        deployment.wait_for_counter("resolvedEpoch", epoch)
        has_certificate = is_certified(deployment, epoch)
        return has_certificate, f"epoch {epoch} is certified", f"certified: {has_certificate}"


def check_upgrade_without_init():
    """The control runs `init --upgrade`."""
    with UpgradedDeployment("--window 1s --vanguards none") as deployment:
        deployment.binary = build("arbiter")
        if IS_CONTROL:
            deployment.check_command("init", "--dir", ".", "--upgrade")
        deployment.stop_all()
        deployment.start_replicas()
        deployment.seal_epochs(1)
        deployment.propose_wrong_claim()
        deployment.wait_for_counter("resolvedEpoch", 1)
        has_certificate = is_certified(deployment, 1)
        return not has_certificate, "the wrong root has no certificate", f"certified: {has_certificate}"


def check_upgrade_stopped_voters():
    """The control runs `init --upgrade` before the voters stop."""
    with UpgradedDeployment("--window 1s --epoch-interval 500ms") as deployment:
        deployment.set_config("rollup-1", retained_epochs=6)
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 10)
        deployment.binary = build("arbiter")
        if IS_CONTROL:
            deployment.check_command("init", "--dir", ".", "--upgrade")
        names = deployment.stop_all()
        statuses = [deployment.run_command("init", "--dir", ".", "--upgrade").returncode]
        deployment.start_services(*names)
        deployment.wait_for_counter("ruleVersion", 3)
        epoch = deployment.get_counter("sealedEpoch") + 2
        deployment.wait_for_counter("resolvedEpoch", epoch)
        repeated = deployment.run_command("init", "--dir", ".", "--upgrade", "--deposit-total", "2ETH")
        print(repeated.stderr.split("Next steps")[0])
        deployment.start_services(*deployment.stop_all())
        deployment.wait_until_ready(*NODES)
        has_certificate = is_certified(deployment, epoch)
        statuses += [repeated.returncode, deployment.run_audit("--strict")[0]]
        return (
            has_certificate or statuses[0] != 0,
            f"epoch {epoch} is certified, or init --upgrade fails",
            f"certified: {has_certificate}; exit statuses of both runs of init --upgrade and of the audit: {statuses}",
        )


def check_upgrade_lost_voter():
    """The control loses the voter after the rule version has risen."""
    with UpgradedDeployment("--window 1s") as deployment:
        deployment.binary = build("arbiter")
        deployment.check_command("init", "--dir", ".", "--upgrade")
        for name in NODES if IS_CONTROL else NODES[:2]:
            deployment.stop_services(name, signal_number=signal.SIGTERM)
            deployment.start_services(name)
            deployment.wait_until_ready(name)
        poll_until(lambda: deployment.get_counter("ruleVersion") >= 3, 5)
        deployment.stop_services("node-3")
        deployment.check_command("init", "--dir", ".", "--add-node", "127.0.0.1")
        deployment.check_command("init", "--dir", ".", "--remove", "node-3")
        try:
            deployment.submit_action("signers.toml", "--deployment")
        except SystemExit as error:
            return False, "the governors can replace the lost voter", f"rule version {deployment.get_counter('ruleVersion')}; {error}"
        return True, "the governors can replace the lost voter", "the action was accepted"


CASES = {name.removeprefix("check_"): value for name, value in globals().items() if name.startswith("check_") and value.__module__ == __name__}
if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    print("CASE is one of:", *CASES)
    sys.exit(2)
run_reproduction(CASES[sys.argv[1]])
