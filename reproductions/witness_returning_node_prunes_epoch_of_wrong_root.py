#!/usr/bin/env python3
"""A node must prune nothing while the last resolved root differs from its own (docs/rollup.md, Disk use; G11, F11).

A stolen vanguard key resolves wrong roots from epoch 2 on, for more than retained_epochs epochs. rollup-3 is down meanwhile, and then catches up.
The runbook anchors a new deployment at epoch 1. With --control rollup-3 keeps running.
"""

import shutil

from lib.reports import ROLLUP_NODES, compute_claim_id, corrupt_checkpoints, poll_until
from lib.withdrawals import BLOCKS_PER_EPOCH, HostsDeployment, run_reproduction, wait_until

RETAINED_EPOCHS, LAST_WRONG_EPOCH = 4, 14


def check_continuation(is_control):
    with HostsDeployment("--epoch-interval 1s --tx-per-block 5000") as old:
        for name in ROLLUP_NODES:
            old.set_config(name, retained_epochs=RETAINED_EPOCHS)
        old.start_and_wait(*ROLLUP_NODES)
        vanguard, parent = old.load_identity(old.directory / "proposer-1/key.json"), old.genesis_id
        for epoch in range(1, LAST_WRONG_EPOCH + 1):
            wait_until(lambda: old.get_counter("sealedEpoch") >= epoch and old.get_head("rollup-1") >= epoch * BLOCKS_PER_EPOCH, f"seal {epoch}", 30)
            checkpoints = old.get_checkpoints(epoch)
            if epoch == 1:
                anchor_root = checkpoints[-1]
                old.terminate_services(*(() if is_control else ("rollup-3",)))
            else:
                checkpoints = corrupt_checkpoints(checkpoints, 1)
            old.propose_claim(vanguard, parent, checkpoints)
            parent = compute_claim_id(parent, checkpoints)
        wait_until(lambda: old.get_counter("resolvedEpoch") == LAST_WRONG_EPOCH, "resolution of the last wrong root", 30)
        old.start_and_wait(*(() if is_control else ("rollup-3",)))

        new = old.enter_context(
            HostsDeployment(
                f"--anchor-block {BLOCKS_PER_EPOCH} --anchor-root {anchor_root} --chain-config {old.directory}/rollup-1/config.toml",
                "127.0.0.5,127.0.0.6,127.0.0.7",
            )
        )
        old.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            shutil.move(old.get_data_directory(name), new.get_data_directory(name))
        new.start_services(*ROLLUP_NODES)
        poll_until(lambda: all(map(new.is_ready, ROLLUP_NODES)) or not all(map(new.is_running, ROLLUP_NODES)), 30)
        exits = {name: new.get_last_log_line(name)[-140:] for name in ROLLUP_NODES if not new.is_running(name)}
        if not exits:
            new.wait_until_ready(*ROLLUP_NODES)
        return not exits, "the new deployment's rollup nodes are ready", f"exits: {exits}"


run_reproduction(check_continuation)
