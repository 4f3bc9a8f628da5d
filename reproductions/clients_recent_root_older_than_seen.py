#!/usr/bin/env python3
"""client.GetRecentRoot returns an older root than the same client has returned from GetEpoch and GetSummary.

The client's replica is killed just after epoch 2 resolves, and the client fails over to a follower that is 400 ms from
the others. With --control, that follower has no delay. The Go client is built against SOURCE_DIRECTORY (default: ".").
"""

import subprocess
import time
from pathlib import Path

from lib.clients import IS_CONTROL, ApiDeployment, build_go_client, run_reproduction
from lib.reports import Identity


def reproduce():
    binary, proposer = build_go_client(Path(__file__).with_name("clients_client")), Identity()
    with ApiDeployment(f"--vanguards {proposer.address}") as deployment:
        deployment.deposit_bond(proposer.address)
        deployment.insert_delay_proxies()
        deployment.seal_epochs(2)
        deployment.resolve_epoch(proposer, 1)
        leader, (near_follower, distant_follower) = deployment.get_roles()
        proposal = deployment.sign_proposal(proposer, deployment.call_arbiter("getSummary")["resolvedClaimId"], deployment.get_checkpoints(2))
        deployment.set_peer_delay(distant_follower, 0 if IS_CONTROL else 0.4)
        urls = ",".join(map(deployment.get_url, (near_follower, distant_follower, leader)))
        with subprocess.Popen([binary, urls, "2"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
            deployment.call_arbiter("submit", proposal, nodes=(leader,))
            seen_epoch = int(client.stdout.readline())
            deployment.stop_services(near_follower)
            if IS_CONTROL:
                time.sleep(0.2)
            recent_epoch = int(client.communicate("\n", timeout=45)[0])
        return (
            recent_epoch >= seen_epoch,
            f"GetRecentRoot returns epoch {seen_epoch} or later, after GetEpoch and GetSummary returned its root",
            f"GetRecentRoot returned epoch {recent_epoch}",
        )


run_reproduction(reproduce)
