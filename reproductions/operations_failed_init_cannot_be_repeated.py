#!/usr/bin/env python3
"""An `init --replace-host` that fails must change nothing, or succeed when it is repeated (J4, J7).

network.toml has a line without quotes, so the first run fails. The operator corrects the line and repeats the command.
With --control, the line is correct from the start.
"""

from lib.operations import HOST_A, HOST_D, IS_CONTROL, HostDeployment, run_reproduction


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def run_case():
    with HostDeployment() as deployment:
        command_line, network_path = f"init --dir . --replace-host {HOST_A}={HOST_D}", deployment.directory / "network.toml"
        original_text, changed_count = network_path.read_text(), 0
        if not IS_CONTROL:
            network_path.write_text(original_text + "l1_url = http://127.0.0.1:8545\n")
            before = read_files(deployment.directory)
            if deployment.run_command(command_line).returncode == 0:
                raise RuntimeError("init accepted an invalid network.toml")
            changed_count = sum(before.get(path) != content for path, content in read_files(deployment.directory).items())
        network_path.write_text(original_text + "l1_url = 'http://127.0.0.1:8545'\n")
        result = deployment.run_command(command_line)
        deployment.load_instances()
        signers = {deployment.instances[name]["signer"] for name in deployment.list_names("node")}
        has_correct_pins = set(deployment.read_config("bridge-1")["signers"]) == signers
        return (
            result.returncode == 0 and has_correct_pins,
            "the command succeeds, and bridge-1 pins the manifest's signers",
            (f"the failed run wrote {changed_count} files; the next run exits {result.returncode}; bridge-1 pins the manifest's signers: {has_correct_pins}"),
        )


run_reproduction(run_case)
