#!/usr/bin/env python3
"""A restart makes a replica forget that its state hash is disputed, so it serves the corrupt state and sends it as a snapshot (B9).

One bit of a deposit's amount differs in the log of node-2 under a valid checksum, as after a memory error. node-3 is wiped, so no majority
confirms either hash, and node-1 and node-2 stop serving. The operator then restarts node-2, up to RESTART_COUNT times. The control waits instead.
"""

import shutil
import signal
import struct
import time

from lib.replication import IS_CONTROL, Cluster, print_step, run_reproduction, wait_until

AMOUNT, RESTART_COUNT = 0x1122334455667788, 30


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def corrupt_amount(segment_path):
    """Flips a bit of AMOUNT, and recomputes the checksum of its record."""
    content, start = bytearray(segment_path.read_bytes()), 0
    offset = content.index(AMOUNT.to_bytes(8, "big"))
    content[offset] ^= 0x40
    while (end := start + 8 + struct.unpack_from(">I", content, start + 4)[0]) <= offset:
        start = end
    struct.pack_into(">I", content, start, compute_crc32c(content[start + 4 : end]))
    segment_path.write_bytes(content)


def reproduce_bug():
    with Cluster("") as cluster:

        def get_deposited(name):
            ledger, reason = cluster.call_replica(name, "getLedger", timeout=2)
            return reason or ledger["deposited"]

        cluster.start_replicas()
        cluster.check_command("member", "transfer", "--name", "node-1", *cluster.get_admin_flags("node-1"))
        time.sleep(2)  # The first flush of the state must precede the deposit, so that the next start replays it.
        cluster.call_arbiter("submit", cluster.sign_deposit(amount=AMOUNT), nodes=["node-2"])
        cluster.stop_services("node-2", "node-3")
        corrupt_amount(max(cluster.get_data_path("node-2").glob("generation-*/log/*.segment")))
        shutil.rmtree(cluster.get_data_path("node-3"))
        cluster.start_services("node-2")
        wait_until(lambda: all("hash" in cluster.get_readiness(name)[1] for name in ("node-1", "node-2")), "the dispute", 20)
        cluster.start_services("node-3")
        time.sleep(2)
        print_step(f"node-2: {cluster.get_readiness('node-2')}")

        wrong_answer_count = 0
        for restart_count in range(1, RESTART_COUNT + 1):
            if not IS_CONTROL:
                cluster.stop_services("node-2", signal_number=signal.SIGTERM)
                cluster.start_services("node-2")
            answers, deadline = set(), time.monotonic() + 1
            while time.monotonic() < deadline:
                answers.add(get_deposited("node-2"))
                time.sleep(0.01)
            wrong_answer_count += any(answer.startswith("0x") and answer != hex(AMOUNT) for answer in answers)
            if cluster.get_metric("node-3", "arbiter_replica_recoveries_total"):
                break
        time.sleep(3)
        totals = {name: get_deposited(name) for name in cluster.nodes}
        is_correct = not wrong_answer_count and all(total == hex(AMOUNT) or not total.startswith("0x") for total in totals.values())
        return (
            is_correct,
            f"every replica refuses, or answers a deposited total of {AMOUNT:#x}",
            f"node-2 served another total in {wrong_answer_count} of {restart_count} rounds; final answers: {totals}",
        )


run_reproduction(reproduce_bug)
