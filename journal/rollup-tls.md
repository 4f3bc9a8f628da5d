# TLS between the services and the rollup nodes

## Problem

Agents staked their bonds on roots that they read over plain HTTP, and a majority of three such answers confirms a receipt. Whoever could
change the traffic of one host could forge all three ([KD30](bugs/KD30.md)).

## The certificate

| Option | Verdict |
|---|---|
| The node's certificate for replication | It needs no new file. But it names an instance and not a host, so a URL can't say which node to expect, and one stolen certificate could answer for all three |
| Mutual TLS | Proposers, monitors, bridges and outsiders have no certificate |
| **A certificate for the host, as a replica's public API has** | Kept. Issuing, renewal and revocation exist, and standard clients can verify it |

A client of rollup nodes trusts the system's roots besides the deployment's authority, because the manual has recommended an `https` proxy
and a list can include a provider's node.

## The port

| Option | Verdict |
|---|---|
| Only TLS on the old port | Wallets can't trust a private authority, and no order of restarts upgrades a running deployment |
| A second port | Every firewall changes, and the limits on connections and memory would be split |
| **Both protocols on one port, told apart by the first byte** | Kept. A client with an `https` URL never falls back |

A handshake costs an anonymous client less than the node. Its cryptography runs in the public CPU slots, where all handshakes together
count as one method and are shared out by source. The slot is given up before the node next uses the network, so a slow client holds none.
A client that forces a second round with another curve gets that round outside the slot. I have not measured a flood of handshakes.

## The upgrade

A host whose services had `https` URLs before the other two nodes served TLS would have no majority, and its upgrade would wait for the
next one's. The documented procedure already runs `init --upgrade` twice. So the first run writes the certificates, and a later one changes
the URLs of each node that completes a handshake.
