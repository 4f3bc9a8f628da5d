#!/usr/bin/env python3
"""With only --rpc-url, or with a network.toml that lacks `signers`, `arbiter roots` accepts a root that no voter has signed.

The mock replica names its own key as the only signer. With --control, the complete network.toml is used.
"""

import re
import subprocess

from lib.clients import IS_CONTROL, ApiDeployment, MockReplica, run_reproduction
from lib.reports import Identity, compute_keccak, generate_hash, hash_struct

ROOT_TYPE = "Root(uint64 epoch,uint64 l2BlockNumber,bytes32 root,bytes32 claimId)"


def reproduce():
    with ApiDeployment() as deployment:
        signer, root = Identity(), {"epoch": "0x1", "l2BlockNumber": "0x8", "root": generate_hash(), "claimId": generate_hash()}
        root["signatures"] = [signer.sign_digest(compute_keccak(b"\x19\x01" + deployment.domain_separator + hash_struct(ROOT_TYPE, *root.values())))]
        config = {**deployment.call_arbiter("getConfig"), "signers": [signer.address]}
        replica = deployment.enter_context(MockReplica(lambda method, _: config if method == "getConfig" else root))
        network = (deployment.directory / "network.toml").read_text()
        (deployment.directory / "no-signers.toml").write_text(re.sub(r"(?m)^signers = .*$", "", network))
        accepting_flags = []
        for flags in [["--network", "network.toml"]] if IS_CONTROL else [[], ["--network", "no-signers.toml"]]:
            result = subprocess.run(
                [deployment.binary, "roots", "1", "--rpc-url", replica.url, *flags], cwd=deployment.directory, capture_output=True, text=True, timeout=30
            )
            if result.returncode == 0 and not result.stderr:
                accepting_flags.append(flags)
        return not accepting_flags, "the command refuses the root, or warns that no signers are pinned", f"accepted silently with the flags {accepting_flags}"


run_reproduction(reproduce)
