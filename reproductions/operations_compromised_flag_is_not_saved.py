#!/usr/bin/env python3
"""With --compromised on the first of the ten commands in "Replace a lost host", the old keys must be revoked as compromised (J7).

The script runs the manual's commands. With --control, it adds --compromised to `governance draft` too, as `init` prints it.
"""

from lib.operations import HOST_A, HOST_B, HOST_C, HOST_D, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment("--notice-period 1h", ("node", "rollup")) as deployment:
        deployment.start_cluster()
        old_sequencer = deployment.instances["rollup-1"]["signer"]
        deployment.stop_host(HOST_A)
        deployment.run_init(f"--replace-host {HOST_A}={HOST_D} --compromised", is_quiet=True)
        deployment.install_host(HOST_D)
        expected = "the old host's keys, the sequencer's included, are revoked as compromised, or the draft is refused"
        if deployment.run_command("governance draft --network . --deployment --output action.toml" + " --compromised" * IS_CONTROL).returncode:
            return True, expected, "the draft was refused"
        deployment.sign_action("action.toml")
        deployment.run_steps(["arbiter apply --network . action.toml", f"install_host {HOST_B}", f"install_host {HOST_C}"])
        audit = deployment.run_command("audit --network . --strict")
        rules = deployment.get_rules()
        is_compromised, is_sequencer = rules["actions"][0]["revoke"]["compromised"], rules["parameters"]["sequencer"] == old_sequencer
        return (
            is_compromised and not is_sequencer,
            expected,
            (f"revoked as compromised: {is_compromised}; the old host's key is still the sequencer: {is_sequencer}; audit --strict exits {audit.returncode}"),
        )


run_reproduction(run_case)
