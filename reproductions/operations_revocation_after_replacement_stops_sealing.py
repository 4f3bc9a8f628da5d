#!/usr/bin/env python3
"""Replacing a stolen host and then following "An executor key is stolen" must restore settlement (J7, J18).

The second action follows within the notice period of the first. With --control, it follows that period.
"""

import re

from lib.operations import HOST_A, HOST_D, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment("--notice-period 20s", ("node", "rollup", "proposer")) as deployment:
        deployment.start_cluster()
        deployment.stop_host(HOST_A)
        deployment.run_steps(deployment.run_init(f"--replace-host {HOST_A}={HOST_D} --compromised", is_quiet=True))
        deployment.restart_exited_services()
        if IS_CONTROL:
            deployment.wait_for_pending_changes()
        new_key = deployment.create_key(deployment.get_workstation_path("executor-2") / "key-2.json")
        expected = "epochs resolve after the notice period, or the draft warns that it cancels the pending change or is refused"
        draft = deployment.run_command(
            f"governance draft --revoke {deployment.instances['executor-2']['signer']} --compromised --add-executors {new_key} --output revoke.toml"
        )
        if draft.returncode or re.search("cancel|pending", draft.stdout + draft.stderr, re.IGNORECASE):
            return True, expected, "the draft warned or was refused"
        deployment.sign_action("revoke.toml")
        deployment.check_command("apply revoke.toml")
        is_settling = deployment.is_settling(50)
        parameters = deployment.get_rules()["parameters"]
        return (
            is_settling,
            expected,
            (
                f"an epoch resolves within 50 s: {is_settling}; sequencer: {parameters['sequencer']}; "
                f"{len(parameters['bridges'])} of 2 bridges and {len(parameters['monitors'])} of 2 monitors have their role"
            ),
        )


run_reproduction(run_case)
