#!/usr/bin/env python3
"""`bridge import --from-network` must refuse if a running old bridge has a release that the old arbiter lacks (G1, G10).

bridge-2 records a root and pays a withdrawal after the last backup. The cluster is restored while bridge-2 is down, and is resumed.
bridge-1 pays another withdrawal, so the list is as long as bridge-2's. bridge-2 returns and halts. A successor then imports the list.
With --control bridge-1 pays no other withdrawal.
"""

import contextlib
import json
import shutil
import signal

from lib.harness import wait_until
from lib.reports import NODES, ROLLUP_NODES, Identity
from lib.withdrawals import BLOCKS_PER_EPOCH, BRIDGES, HostsDeployment, run_reproduction

GUARDIAN, VALUE = ("--keystore", "admin/guardian.json"), 1000
CLAIM = ("withdrawal", "claim", "--wait", "--timeout", "40s")


def run_case(is_control):
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(HostsDeployment("--window 1s"))
        old.start_and_wait(*ROLLUP_NODES, *BRIDGES, "proposer-1")

        def get_status(name):
            with contextlib.suppress(OSError):
                return old.call_service(name, "bridge_getStatus")
            return {}

        def settle_epochs(name, last_epoch):
            wait_until(lambda: int(get_status(name).get("epoch", "0x0"), 16) >= last_epoch, f"the root of epoch {last_epoch}")
            old.stop_services("proposer-1")
            wait_until(lambda: old.get_counter("pendingClaimCount") == 0, "the last resolution")

        wait_until(lambda: old.get_counter("resolvedEpoch") >= 1, "the root of epoch 1")
        target = Identity().address
        withdrawal, other_withdrawal = old.start_withdrawal(old.user, target, VALUE), old.start_withdrawal(old.user, Identity().address, 1)
        settle_epochs("bridge-1", other_withdrawal["epoch"])
        anchor_root = json.loads(old.check_command("roots", "--json", "1"))["root"]
        old.stop_services("bridge-1", signal_number=signal.SIGTERM)
        old.check_command("backup", *old.get_admin_flags("node-1"), "--peer", old.instances["node-2"]["peerAddress"], "--output", "arbiter.backup")
        old.check_command(*CLAIM, withdrawal["hash"])
        lost_epoch = old.get_counter("resolvedEpoch") + 1
        old.start_services("proposer-1")
        settle_epochs("bridge-2", lost_epoch)

        old.stop_services("bridge-2", *ROLLUP_NODES, signal_number=signal.SIGTERM)
        old.stop_services(*NODES)
        shutil.copytree(old.get_data_directory("bridge-1"), old.directory / "record-1")
        old.check_command("restore", "--genesis", "genesis.toml", "--source", "arbiter.backup", "--bridge", "record-1", "--output", "restored")
        for name in NODES:
            shutil.rmtree(old.get_data_directory(name))
            shutil.copytree(old.directory / "restored" / name, old.get_data_directory(name))
        old.start_and_wait(*NODES)
        old.check_command("bridge", "resume", *GUARDIAN)
        old.start_and_wait(*ROLLUP_NODES, "bridge-1")
        if not is_control:
            old.check_command(*CLAIM, other_withdrawal["hash"])
        old.start_services("bridge-2")
        wait_until(lambda: get_status("bridge-2").get("haltCause"), "the halt of bridge-2")
        old.check_command("bridge", "deny", *GUARDIAN, "--all")
        old.stop_services(*ROLLUP_NODES, signal_number=signal.SIGTERM)

        flags = f"--window 1s --anchor-block {BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {old.directory}/rollup-1/config.toml"
        new = stack.enter_context(HostsDeployment(flags, "127.0.0.5,127.0.0.6,127.0.0.7"))
        for name in ROLLUP_NODES:
            shutil.move(old.get_data_directory(name), new.get_data_directory(name))
        new.start_and_wait(*ROLLUP_NODES, "proposer-1")
        new.start_services("bridge-1")
        status = {field: get_status("bridge-2").get(field) for field in ("releaseCount", "unreplicatedCount", "haltCause")}
        imported = new.run_command("bridge", "import", *GUARDIAN, "--from-network", str(old.directory))
        expected = f"the import refuses, or the target's balances total {VALUE}"
        actual = f"bridge-2: {status}; import: {(imported.stdout + imported.stderr).strip()!r}"
        if imported.returncode != 0:
            return "earlier deployment" in imported.stderr, expected, actual
        claim = new.run_command(*CLAIM, withdrawal["hash"])
        balances = [int(deployment.call_service(name, "bridge_getBalance", target), 16) for deployment, name in ((old, "bridge-2"), (new, "bridge-1"))]
        return sum(balances) == VALUE, expected, f"balances {balances}; {actual}; second claim: exit status {claim.returncode}"


run_reproduction(run_case)
