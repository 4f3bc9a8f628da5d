#!/usr/bin/env python3
"""A sealer must seal an epoch only once a majority of its nodes has the anchor and has finalized that epoch.

Of three mock op-nodes, one has finalized epoch 5, one nothing after the anchor, and one follows a longer chain with another anchor root.
With --control that chain is short.
"""

from lib.connectors import run_reproduction
from lib.payers import OpStackDeployment, get_end_block
from lib.reports import poll_until


def run_case(is_control):
    with OpStackDeployment() as deployment:
        advanced_node, _, foreign_node = deployment.op_nodes
        advanced_node.finalized_block = get_end_block(5)
        foreign_node.fork_block, foreign_node.finalized_block = 0, get_end_block(0 if is_control else 100)
        deployment.start_services("sealer-1")
        poll_until(lambda: deployment.get_counter("sealedEpoch") >= 5, 8)
        sealed_epoch = deployment.get_counter("sealedEpoch")
        return sealed_epoch == 0, "no seal, because one node of three has finalized an epoch of this chain", f"{sealed_epoch} epochs are sealed"


run_reproduction(run_case)
