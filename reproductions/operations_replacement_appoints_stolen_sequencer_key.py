#!/usr/bin/env python3
"""`init --replace-host --compromised` must not make a key of the old host the sequencer (K12, J7).

The sequencer key was rotated twice as in docs/governance.md, but the operator replaced admin/sequencer.json only the first time.
With --control, that file is replaced both times.
"""

import shutil

from lib.operations import HOST_A, HOST_D, IS_CONTROL, HostDeployment, read_key_address, run_reproduction


def rotate_sequencer_key(deployment, old_name, new_name, replaces_admin_key):
    """Follows "Rotate the sequencer and executor keys", and returns the new address."""
    address = deployment.create_key(f"../{new_name}.json")
    install_steps = [f"install_host {host}" for host in deployment.list_hosts()]
    for name in deployment.list_names("rollup"):
        for suffix in ("json", "password"):
            shutil.copy(deployment.root / f"{new_name}.{suffix}", deployment.get_workstation_path(name))
    deployment.run_steps(install_steps)
    deployment.submit_action(f"{new_name}.toml", "--sequencer " + address)
    deployment.wait_for_pending_changes()
    for suffix in ("json", "password"):
        for name in deployment.list_names("rollup"):
            deployment.set_config(name, keystore=f"{new_name}.json", password_file=f"{new_name}.password")
            (deployment.get_workstation_path(name) / f"{old_name}.{suffix}").unlink()
        if replaces_admin_key:
            shutil.copy(deployment.root / f"{new_name}.{suffix}", deployment.directory / f"admin/sequencer.{suffix}")
    deployment.run_steps(install_steps)
    deployment.wait_until_ready(*deployment.list_names("rollup"))
    return address


def run_case():
    with HostDeployment("--notice-period 3s", ("node", "rollup")) as deployment:
        deployment.start_cluster()
        second_key = rotate_sequencer_key(deployment, "key", "key-2", replaces_admin_key=True)
        third_key = rotate_sequencer_key(deployment, "key-2", "key-3", replaces_admin_key=IS_CONTROL)
        expected = "the sequencer gets a key that the old host never had, or a command fails"
        try:
            deployment.check_command("audit --strict")
            deployment.stop_host(HOST_A)
            deployment.run_steps(deployment.run_init(f"--replace-host {HOST_A}={HOST_D} --compromised", is_quiet=True))
        except RuntimeError as error:
            if not IS_CONTROL and str(error).startswith(("arbiter init", "arbiter governance draft", "arbiter audit")):
                return True, expected, str(error)
            if IS_CONTROL or "uses the revoked key" not in str(error):  # apply reports that after it has submitted the action.
                raise
        deployment.wait_for_pending_changes()
        sequencer = deployment.get_rules()["parameters"]["sequencer"]
        is_on_old_host = sequencer in map(read_key_address, deployment.get_host_path("rollup-1").glob("key*.json"))
        return (
            sequencer not in (second_key, third_key),
            expected,
            (
                f"the second key is the sequencer again: {sequencer == second_key}; "
                f"the old host has it: {is_on_old_host}"
            ),
        )


run_reproduction(run_case)
