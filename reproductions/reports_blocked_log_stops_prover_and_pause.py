#!/usr/bin/env python3
"""A log collector that stops reading freezes the prover and the monitor (promises A13, G8, J3).

Both services write their standard error to one pipe of 4 KiB, whose reader stops. Their own log records fill it. Each logs
synchronously, the prover between two proposals and the monitor before its pause. The deployment has no vanguards.
With --control the reader continues. It needs root and unshare.
"""

import fcntl
import os
import signal
import struct
import subprocess
import termios
import time

from lib.public_cases import IS_CONTROL, run_reproduction
from lib.harness import wait_until
from lib.reports import SmallDeployment, poll_until

PIPE_SIZE, WINDOW_S, FILL_EPOCH_COUNT = 4096, 8, 30
SERVICES = ("prover-1", "monitor-1")


def start_with_pipe(deployment, name, command, **streams):
    process = deployment.processes[name] = subprocess.Popen(command, **streams)
    deployment.callback(process.wait)
    deployment.callback(process.kill)
    return process


def run_case():
    with SmallDeployment(f"--window {WINDOW_S}s --vanguards none --epoch-interval 500ms") as deployment:
        read_descriptor, write_descriptor = os.pipe()
        fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, PIPE_SIZE)
        collector = start_with_pipe(deployment, "collector", ["cat"], stdin=read_descriptor, stdout=subprocess.DEVNULL)
        deployment.seal_epochs(1)
        deployment.start_services("executor-1")
        for name in SERVICES:
            command = [deployment.binary, deployment.instances[name]["service"], "--config", deployment.directory / name / "config.toml"]
            start_with_pipe(deployment, name, command, stderr=write_descriptor)
        deployment.wait_until_ready(*SERVICES)

        if not IS_CONTROL:
            collector.send_signal(signal.SIGSTOP)
        deployment.seal_epochs(FILL_EPOCH_COUNT)
        time.sleep(1)
        epoch = min(int(deployment.get_metric("prover-1", "arbiter_agent_backed_epoch")) + 1, FILL_EPOCH_COUNT)
        parent = deployment.call_arbiter("getEpoch", hex(epoch - 1))
        deployment.propose_wrong_claim(
            epoch, parent["claims"][0]["id"] if parent["state"] != "resolved" else deployment.call_arbiter("getRoot", hex(epoch - 1))["claimId"]
        )
        wait_until(lambda: deployment.get_counter("resolvedEpoch") >= epoch, f"resolution of epoch {epoch}", WINDOW_S + 30)
        is_correct = deployment.call_arbiter("getEpoch", hex(epoch))["root"] == deployment.get_checkpoints(epoch)[-1]
        is_paused = not is_correct and poll_until(lambda: deployment.call_arbiter("getSummary")["bridge"]["paused"], 15)

        print("unread log bytes:", struct.unpack("i", fcntl.ioctl(read_descriptor, termios.FIONREAD, bytes(4)))[0])
        for name in SERVICES:
            print(name, deployment.get_readiness(name))
            deployment.processes[name].terminate()
        have_exited = poll_until(lambda: all(deployment.processes[name].poll() == 0 for name in SERVICES), 15)
        return (
            is_correct and have_exited,
            f"epoch {epoch} resolves to the correct root, and both services exit after SIGTERM",
            f"epoch {epoch} resolved to {'the correct' if is_correct else 'a wrong'} root; bridge paused: {is_paused}; exited within 15 s: {have_exited}",
        )


run_reproduction(run_case)
