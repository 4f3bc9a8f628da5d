#!/usr/bin/env python3
"""`init --upgrade` keeps the operator's edits (J25), also in a trusted history.

The operator adds a certified root to the voters' trusted-history.json, as step 4 of the restore in backup.md says, and later runs
`init --upgrade`. With --control the root is added to the file at the top of the deployment's directory too.
"""

import json

from lib.reports import NODES
from lib.restore import IS_CONTROL, CustodianDeployment, run_reproduction


def run_case():
    with CustodianDeployment("--window 1s --epoch-interval 1s") as deployment:
        deployment.start_services("rollup-1", "proposer-1")
        deployment.wait_for_counter("resolvedEpoch", 1)
        certified = json.loads(deployment.check_command("roots", "--json", "1"))
        root = {key: certified[key] for key in ("epoch", "l2BlockNumber", "root", "claimId")}
        for name in (*NODES, *(".",) * IS_CONTROL):
            history = {"version": 1, "genesisHash": deployment.genesis_id, "roots": [root]}
            (deployment.directory / name / "trusted-history.json").write_text(json.dumps(history))
        result = deployment.run_command("init", "--dir", ".", "--upgrade")
        print(result.stderr.partition("Next steps")[0].strip())
        keeping = [name for name in NODES if root["claimId"] in (deployment.directory / name / "trusted-history.json").read_text()]
        return len(keeping) == len(NODES), "every voter's file still has the root", f"exit status {result.returncode}; voters with the root: {keeping}"


run_reproduction(run_case)
