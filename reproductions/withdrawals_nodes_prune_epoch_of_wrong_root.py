#!/usr/bin/env python3
"""Steps 3 and 4 of "Recover from a wrong root" must start a new deployment from the last correct root (G11).

After a wrong root the rollup nodes produce retained_epochs further epochs, until production pauses. The runbook then
anchors at the epoch before the wrong one. With --control epoch_limit stops production one epoch earlier.
"""

import shutil

from lib.reports import ROLLUP_NODES, poll_until
from lib.withdrawals import BLOCKS_PER_EPOCH, HostsDeployment, resolve_wrong_root, run_reproduction, wait_until

RETAINED_EPOCHS = 10


def check_continuation(is_control):
    with HostsDeployment() as old:
        for name in ROLLUP_NODES:
            old.set_config(name, retained_epochs=RETAINED_EPOCHS)
        old.start_and_wait(*ROLLUP_NODES, "proposer-1")
        wait_until(lambda: old.get_counter("resolvedEpoch") >= 1, "resolution of epoch 1", 30)
        wrong_epoch, _ = resolve_wrong_root(old)
        last_epoch = wrong_epoch + RETAINED_EPOCHS - is_control
        if is_control:
            old.terminate_services(*ROLLUP_NODES)
            for name in ROLLUP_NODES:
                old.set_config(name, epoch_limit=last_epoch)
            old.start_and_wait(*ROLLUP_NODES)
        poll_until(lambda: all(old.get_head(name) >= last_epoch * BLOCKS_PER_EPOCH for name in ROLLUP_NODES), 35)

        anchor_root = old.call_arbiter("getRoot", hex(wrong_epoch - 1))["root"]
        new = old.enter_context(
            HostsDeployment(
                f"--anchor-block {(wrong_epoch - 1) * BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {old.directory}/rollup-1/config.toml",
                "127.0.0.5,127.0.0.6,127.0.0.7",
            )
        )
        old.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.move(old.get_data_directory(name), new.get_data_directory(name))
        new.start_services(*ROLLUP_NODES)
        is_ready = poll_until(lambda: all(map(new.is_ready, ROLLUP_NODES)), 15)
        exited_nodes = [name for name in ROLLUP_NODES if not new.is_running(name)]
        return (
            is_ready,
            "the new deployment's rollup nodes are ready",
            f"ready: {is_ready}; exited: {exited_nodes}; last log line: {new.get_last_log_line('rollup-1')[-140:]}",
        )


run_reproduction(check_continuation)
