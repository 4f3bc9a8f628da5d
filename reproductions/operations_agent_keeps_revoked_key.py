#!/usr/bin/env python3
"""After "A vanguard key is stolen", the new key must be bonded, or `apply` or `audit --strict` must fail (J18, J24).

The operator creates key-2.json beside the proposer's old key, as the same page does for other services.
With --control, the new key replaces key.json.
"""

from lib.operations import HOST_A, IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment("--notice-period 3s", ("node", "rollup", "proposer")) as deployment:
        deployment.start_cluster()
        directory = deployment.get_workstation_path("proposer-1")
        for name in ("key.json", "key.password") * IS_CONTROL:
            (directory / name).unlink()
        new_key = deployment.create_key(directory / ("key.json" if IS_CONTROL else "key-2.json"))
        deployment.check_command(f"governance draft --revoke {deployment.instances['proposer-1']['signer']} --add-vanguards {new_key} --output revoke.toml")
        deployment.sign_action("revoke.toml")
        result = deployment.run_command("apply revoke.toml")
        deployment.install_host(HOST_A)
        deployment.wait_for_pending_changes()
        expected = "the restarted proposer endorses claims, or apply or audit --strict fails"
        if result.returncode or deployment.run_command("audit --strict").returncode:
            return True, expected, "apply or audit failed"
        is_settling = deployment.is_settling(20)
        return (
            is_settling,
            expected,
            (
                f"both exit 0; new key bonded: {deployment.get_balance(new_key) > 0}; proposer ready: {deployment.is_ready('proposer-1')}; "
                f"its claims resolve: {is_settling}"
            ),
        )


run_reproduction(run_case)
