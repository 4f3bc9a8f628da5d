#!/usr/bin/env python3
"""Runs history_load.py, with its flags, on a deployment that arbiter-release-3 has created and started.

Before each round of faults, the replicas and the rollup node of one host, or its other processes, move to the new binary.
Once all have, each round moves a random replica or rollup node to the other release. Check the result with history_check.py.
"""

import signal

import history_load
from lib import history
from lib.harness import build

OLD_BINARY, NEW_BINARY = build("arbiter-release-3"), build("arbiter")
upgraded_names = set()


class MixedCluster(history_load.ChangingCluster):
    def start_services(self, *names):
        with self.process_lock:
            for name in names:
                self.binary = NEW_BINARY if name in upgraded_names else OLD_BINARY
                super().start_services(name)


class UpgradingInjector(history_load.FaultInjector):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.steps = []
        for host in self.random.sample(self.cluster.hosts, len(self.cluster.hosts)):
            members = self.cluster.list_names("rollup", host) + self.cluster.list_names("node", host)
            self.steps += [members, [name for name in self.cluster.list_names(host=host) if name not in members]]

    def wait_for_recovery(self, names):
        super().wait_for_recovery(names)
        moved_names = self.steps.pop(0) if self.steps else [self.random.choice(self.workload.replicas + self.workload.rollups)]
        with self.record_fault("kill_service", [self.get_host(moved_names[0])], names=moved_names):
            self.cluster.stop_services(*moved_names, signal_number=signal.SIGTERM)
            upgraded_names.symmetric_difference_update(moved_names)
            self.cluster.start_services(*moved_names)
        print("upgraded:", sorted(upgraded_names), flush=True)
        super().wait_for_recovery(names)


history.build = lambda _: OLD_BINARY
history_load.ChangingCluster, history_load.FaultInjector = MixedCluster, UpgradingInjector
history_load.main()
