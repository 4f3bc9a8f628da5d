#!/usr/bin/env python3
"""`restore --governance` must refuse a follow-up file whose previous_action was not accepted, as `governance submit` does (governors-2).

Change 1 replaces governor 3. The governors sign a revocation (2) and its follow-up (3), and an unrelated action takes number 2.
The restore names the signed follow-up as omitted, and the operator passes it. With --control the operator deletes it instead.
"""

import shutil

from lib.operations import IS_CONTROL, HostDeployment, read_key_address, run_reproduction

FOLLOW_UP = "revoke.action-3.toml"


def run_case():
    with HostDeployment("--notice-period 20s") as deployment:
        deployment.start_cluster()
        first, second, old_governor = (read_key_address(deployment.directory / f"admin/governor-{number}.json") for number in (1, 2, 3))
        new_governor, rotated, appointed = (deployment.create_key(f"key-{number}.json") for number in (1, 2, 3))
        deployment.submit_action("change.toml", f"--governors {first},{second},{new_governor} --executors {rotated}")
        executor = deployment.instances["executor-1"]["signer"]
        deployment.check_command(f"governance draft --revoke {executor} --compromised --add-executors {appointed} --output revoke.toml")
        for file_name in ("revoke.toml", FOLLOW_UP):
            deployment.sign_action(file_name)
        deployment.submit_action("spent.toml", "--spent 0x" + "11" * 32)
        submit_status = deployment.run_command("governance submit " + FOLLOW_UP).returncode
        nodes = deployment.list_names("node")
        deployment.stop_services(*nodes)
        restore = f"restore --genesis genesis.toml --source {deployment.get_host_path('node-1') / 'data'} --no-bridge --output restored"
        if FOLLOW_UP not in deployment.run_command(restore).stderr:
            raise RuntimeError("the restore does not name the follow-up file")
        if IS_CONTROL:
            (deployment.directory / FOLLOW_UP).unlink()
        result = deployment.run_command(restore if IS_CONTROL else f"{restore} --governance {FOLLOW_UP}")
        expected = "the restore refuses the file, or governor 3 loses its role"
        if result.returncode:
            if IS_CONTROL or "previous_action" not in result.stderr:
                raise RuntimeError(result.stderr)
            return True, expected, result.stderr
        for name in nodes:
            shutil.rmtree(deployment.get_host_path(name) / "data")
            shutil.copytree(deployment.directory / "restored" / name, deployment.get_host_path(name) / "data")
        deployment.start_services(*nodes)
        deployment.wait_until_ready(*nodes)
        deployment.wait_for_pending_changes()
        keeps_role = old_governor in deployment.get_rules()["parameters"]["governors"]
        return not keeps_role, expected, f"exit status of submit: {submit_status}, of restore: 0; governor 3 has its role: {keeps_role}"


run_reproduction(run_case)
