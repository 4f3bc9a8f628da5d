#!/usr/bin/env python3
"""Until it has caught up, a bridge must answer `recovering` instead of a balance or a null release (G15).

bridge-1 pays a withdrawal against the root of the last of 1,200 epochs. bridge-2 then starts empty. While it reads the
roots, the cluster has no majority for 5 s, because two replicas are stopped with SIGSTOP. --control stops none.
"""

import contextlib
import signal
import threading
import time

from lib.reports import NODES, ROLLUP_NODES, Identity, check_condition
from lib.withdrawals import HostsDeployment, run_reproduction

EPOCH_COUNT, VALUE, OUTAGE_SECONDS = 1200, 1000, 5


def get_accepted_epoch(deployment):
    with contextlib.suppress(OSError):
        return int(deployment.call_service("bridge-2", "bridge_getStatus")["epoch"], 16)
    return 0


def signal_majority(deployment, signal_number):
    for name in NODES[:2]:
        deployment.processes[name].send_signal(signal_number)


def check_answers(is_control):
    with HostsDeployment("--epoch-interval 1s --blocks-per-epoch 4 --blocks-per-segment 2 --window 1s") as deployment:
        deployment.start_and_wait(*ROLLUP_NODES, "bridge-1", "proposer-1")
        target = Identity().address
        withdrawal = deployment.start_withdrawal(deployment.user, target, VALUE)
        deployment.terminate_services(*ROLLUP_NODES)
        for name in ROLLUP_NODES:
            deployment.set_config(name, epoch_interval="0s", epoch_limit=EPOCH_COUNT)
        deployment.start_services(*ROLLUP_NODES)
        deployment.wait_for_hold(EPOCH_COUNT, ["bridge-1"])
        deployment.call_service("bridge-1", "bridge_claimWithdrawal", deployment.build_claim(withdrawal, EPOCH_COUNT))

        deployment.start_services("bridge-2")
        deadline = time.monotonic() + 40
        while (accepted_epoch := get_accepted_epoch(deployment)) == 0 and time.monotonic() < deadline:
            time.sleep(0.005)
        check_condition(0 < accepted_epoch < EPOCH_COUNT, f"bridge-2 has epoch {accepted_epoch}, expected one from 1 to {EPOCH_COUNT - 1}")
        if not is_control:
            signal_majority(deployment, signal.SIGSTOP)
            timer = threading.Timer(OUTAGE_SECONDS, signal_majority, (deployment, signal.SIGCONT))
            timer.start()
            deployment.callback(timer.join)

        wrong_answers, has_caught_up = [], False
        while not has_caught_up and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                release = deployment.call_service("bridge-2", "bridge_getRelease", withdrawal["hash"])
                balance = deployment.get_bridge_balance("bridge-2", target)
                has_caught_up = release is not None and balance == VALUE
                if not has_caught_up:
                    wrong_answers.append(f"release {release and release['number']} and balance {balance}")
            time.sleep(0.05)
        return (
            has_caught_up and not wrong_answers,
            f"bridge-2 answers with an error until it has the release and the balance {VALUE}",
            f"{len(wrong_answers)} successful wrong answers {wrong_answers[:1]}; caught up afterwards: {has_caught_up}",
        )


run_reproduction(check_answers)
