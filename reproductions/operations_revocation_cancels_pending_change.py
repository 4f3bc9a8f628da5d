#!/usr/bin/env python3
"""`governance draft --revoke KEY` must keep what a pending change sets, or warn that it cancels that change (J14).

Change 1 replaces governor 3 and the guardian. During its notice period, the governors revoke an unrelated monitor key.
With --control, the revocation follows the notice period.
"""

import re

from lib.operations import IS_CONTROL, HostDeployment, read_key_address, run_reproduction


def run_case():
    with HostDeployment("--notice-period 15s") as deployment:
        deployment.start_cluster()
        first, second, old_governor, old_guardian = (
            read_key_address(deployment.directory / f"admin/{name}.json") for name in ("governor-1", "governor-2", "governor-3", "guardian")
        )
        new_governor, new_guardian = deployment.create_key("governor-4.json"), deployment.create_key("guardian-2.json")
        deployment.submit_action("change.toml", f"--governors {first},{second},{new_governor} --guardians {new_guardian}")
        if IS_CONTROL:
            deployment.wait_for_pending_changes()
        expected = "change 1 takes effect, or the draft warns of its cancellation or is refused"
        draft = deployment.run_command(f"governance draft --revoke {deployment.instances['monitor-1']['signer']} --output revoke.toml")
        if draft.returncode or re.search("cancel|pending", draft.stdout + draft.stderr, re.IGNORECASE):
            return True, expected, "the draft warned or was refused"
        deployment.sign_action("revoke.toml")
        deployment.check_command("governance submit revoke.toml")
        deployment.wait_for_pending_changes()
        rules = deployment.get_rules()
        keeps_governor, keeps_guardian = old_governor in rules["parameters"]["governors"], old_guardian in rules["parameters"]["guardians"]
        return (
            not keeps_governor and not keeps_guardian,
            expected,
            (
                f"no warning; change 1 is {rules['actions'][0]['status']}; old governor has its role: {keeps_governor}; "
                f"old guardian has its role: {keeps_guardian}"
            ),
        )


run_reproduction(run_case)
