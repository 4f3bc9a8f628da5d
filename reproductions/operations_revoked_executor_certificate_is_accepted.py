#!/usr/bin/env python3
"""A prover must refuse an executor whose certificate is revoked (J13, K6).

Every executor's certificate is revoked before the provers start. With --control, the provers' certificates are revoked instead.
"""

import json
import os

from lib.operations import IS_CONTROL, HostDeployment, poll_until, run_reproduction, wait_until


def run_case():
    with HostDeployment("--window 60s", ("node", "rollup", "executor")) as deployment:
        deployment.start_cluster()
        for name in deployment.list_names("prover" if IS_CONTROL else "executor"):
            deployment.check_command(
                f"certificate revoke --cert {deployment.get_workstation_path(name)}/tls.crt "
                f"--tls-dir admin/operator --peer {deployment.instances['node-1']['peerAddress']}"
            )
        wait_until(lambda: deployment.get_counter("sealedEpoch") >= 2, "seal of epoch 2")
        (deployment.root / "checkpoints.json").write_text(json.dumps(["0x" + os.urandom(32).hex()] * 4))
        deployment.check_command(f"propose --checkpoints ../checkpoints.json --keystore {deployment.get_workstation_path('proposer-1')}/key.json")
        deployment.start_services("prover-1")
        has_proof = bool(poll_until(lambda: deployment.call_arbiter("getAccount", deployment.instances["proposer-1"]["signer"])["eliminated"], 20))
        return (
            not has_proof,
            "no connection succeeds with a revoked certificate",
            (f"the prover obtained a proof: {has_proof}; its /readyz status: {deployment.request_path('prover-1', '/readyz')[0]}"),
        )


run_reproduction(run_case)
