#!/usr/bin/env python3
"""`init --hosts` must accept a host that is named like an instance and gets no replica. With --control that host has another name."""

import subprocess

from lib.harness import SCRATCH, build
from lib.withdrawals import run_reproduction


def run_case(is_control):
    hosts = "alpha,beta,gamma," + ("delta" if is_control else "prover-1")
    command = [build("arbiter"), "init", "--dir", SCRATCH / "prod", "--hosts", hosts, "--replicas", "3"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    return result.returncode == 0, "init succeeds", f"exit status {result.returncode}: {result.stderr[:200]!r}"


run_reproduction(run_case)
