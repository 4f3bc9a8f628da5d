#!/usr/bin/env python3
"""A client command fails at once if its replica is restarting, although --timeout has not passed.

The replica is down for 2 s, and the command has --timeout 30s. With --control, the replica is not restarted.
"""

import signal
import time

from lib.clients import IS_CONTROL, ApiDeployment, run_reproduction


def reproduce():
    with ApiDeployment() as deployment:
        if not IS_CONTROL:
            deployment.stop_services("node-1", signal_number=signal.SIGTERM)
        start_time = time.monotonic()
        command = deployment.start_command("roots", "roots", "latest", "--timeout", "30s", "--rpc-url", deployment.get_url("node-1"))
        while command.poll() is None and time.monotonic() < start_time + 2:
            time.sleep(0.01)
        if command.poll() is None and not IS_CONTROL:
            deployment.start_services("node-1")
        exit_status = command.wait(40)
        return (
            exit_status == 0,
            "the command retries until the replica is back, and exits with status 0",
            f"exit status {exit_status} after {time.monotonic() - start_time:.2f} s: {' '.join(deployment.read_log('roots').split())[:170]}",
        )


run_reproduction(reproduce)
