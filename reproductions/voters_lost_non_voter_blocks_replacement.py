#!/usr/bin/env python3
"""A host that is lost under rule version 2 can be replaced as usual, also if it has a non-voting replica (J1, J10, KD43).

Host C runs node-3 and the non-voting node-4, and is lost during the upgrade from the second release. The operator runs the
commands that `init --replace-host --compromised` prints. With --control there is no non-voting replica.
It needs arbiter-release-2 in PROGRAM_DIRECTORY.
"""

import signal

from lib.harness import build
from lib.operations import HOST_A, HOST_B, HOST_C, HOST_D, IS_CONTROL, HostDeployment, poll_until, run_reproduction


class SecondReleaseDeployment(HostDeployment):
    def run_init(self, flags, **options):
        if not self.instances:
            self.binary, flags = build("arbiter-release-2"), flags.replace("--executor-slots=1", "")
        return super().run_init(flags, **options)


def run_case():
    with SecondReleaseDeployment() as deployment:
        deployment.start_cluster()
        if not IS_CONTROL:
            steps = deployment.run_init(f"--add-non-voting-node {HOST_C}", is_quiet=True)
            deployment.install_host(HOST_C)
            deployment.run_steps([step for step in steps if step.startswith("arbiter member add")])
            deployment.wait_until_ready("node-4")

        deployment.binary = build("arbiter")
        deployment.run_init("--upgrade", is_quiet=True)
        deployment.stop_host(HOST_C)
        for host, name in ((HOST_A, "node-1"), (HOST_B, "node-2")):
            deployment.install_host(host)
            deployment.stop_services(name, signal_number=signal.SIGTERM)
            deployment.start_services(name)
            deployment.wait_until_ready("node-1", "node-2")

        steps = deployment.run_init(f"--replace-host {HOST_C}={HOST_D} --compromised", is_quiet=True)
        apply_index = next(index for index, step in enumerate(steps) if step.startswith("arbiter apply"))
        deployment.run_steps(steps[:apply_index])
        # No rollup node runs, so apply times out in the control too, but only after it has changed the replicas.
        deployment.run_command(steps[apply_index].replace("arbiter apply", "apply --timeout 25s"))
        rules = poll_until(lambda: deployment.call_arbiter("getConfig"), 10)
        members = [member["name"] for member in deployment.call_arbiter("getStatus")["members"]]
        actual = (
            f"rule version {int(rules['ruleVersion'], 16)}, members {members}, "
            f"{len(rules['revokedKeys'])} revoked keys and {len(rules['revokedCertificates'])} revoked certificates"
        )
        return bool(rules["revokedKeys"]), "apply removes the replicas of host C, revokes its keys and adds the new voter", actual


run_reproduction(run_case)
