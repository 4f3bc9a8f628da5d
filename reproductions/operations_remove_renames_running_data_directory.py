#!/usr/bin/env python3
"""`init --remove` must not affect a running process before the printed steps stop it (J4).

Without --hosts, instances run in --dir. The operator adds rollup-2 and removes rollup-1, in the order of "Replace a replica".
With --control, each instance runs in a copy of its directory.
"""

from lib.operations import IS_CONTROL, HostDeployment, call_json_rpc, run_reproduction


class SingleHostDeployment(HostDeployment):
    def get_workstation_path(self, name):
        return self.directory / name

    def get_host_path(self, name):
        return super().get_host_path(name) if IS_CONTROL else self.directory / name

    def install_host(self, host):
        super().install_host(host)
        self.start_services(*(name for name in self.current_names if name not in self.processes and self.instances[name]["service"] in self.services))

    def call_arbiter(self, method, *params, node="node-1"):
        return call_json_rpc(self.instances[node]["rpcAddress"], "arbiter_" + method, *params)


def run_case():
    with SingleHostDeployment("--hosts 127.0.0.1 --notice-period 3s", ("node", "rollup", "proposer")) as deployment:
        deployment.start_cluster()
        deployment.wait_until_ready("proposer-1")
        deployment.run_init("--add-rollup 127.0.0.1", is_quiet=True)
        deployment.install_host("127.0.0.1")
        deployment.wait_until_ready("rollup-1", "rollup-2")
        steps = deployment.run_init("--remove rollup-1")
        is_settling = all(deployment.is_settling(15) for _ in range(4))
        print("rollup-1:", deployment.request_path("rollup-1", "/readyz"))
        deployment.environment["ARBITER_TIMEOUT"] = "40s"
        statuses = [deployment.run_command(step.removeprefix("arbiter ")).returncode for step in steps if " audit " not in step]
        return (
            is_settling and not any(statuses),
            "epochs keep resolving, and the printed steps succeed",
            (f"epochs keep resolving after init: {is_settling}; exit statuses of draft, sign, sign and apply: {statuses}"),
        )


run_reproduction(run_case)
