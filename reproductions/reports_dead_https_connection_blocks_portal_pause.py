#!/usr/bin/env python3
"""One silently dropped connection to an https l1_url stops a monitor's pause and a relayer's roots (promises H14, H11, L9, B6).

nginx serves geth over https with HTTP/2, as hosted providers and load balancers do. nft then drops the packets of the
connections that are open at that moment. New connections keep working. The L1 client sends every retry over the dead
connection, until the kernel gives up on it (net.ipv4.tcp_retries2, about 15 minutes by default).
With --control no connection is dropped. With --without-http2 nginx offers only HTTP/1.1.
It needs root, unshare, nft, openssl, geth and nginx.
"""

import ssl
import sys
import time
import urllib.request

from lib.public_cases import IS_CONTROL, drop_open_connections, list_client_ports, run_reproduction, start_tls_proxy
from lib.connectors import PortalDeployment
from lib.reports import check_condition, poll_until

# This exceeds twice the timeout of a round of L1 requests.
TIMEOUT_S = 75
SERVICES = ("monitor-1", "relayer-1")


def run_case():
    with PortalDeployment("--window 1s") as deployment:
        [port] = start_tls_proxy(deployment, [deployment.l1.url], has_http2="--without-http2" not in sys.argv)
        for name in SERVICES:
            deployment.set_config(name, l1_url=f"https://127.0.0.1:{port}")
        deployment.resolve_epochs(1)
        deployment.start_services(*SERVICES)
        deployment.wait_for_relay(1)
        deployment.wait_until_ready(*SERVICES)

        earlier_ports = set(list_client_ports(port))
        check_condition(IS_CONTROL or drop_open_connections(port), "no connection to nginx is open")
        start_time, delays = time.monotonic(), {}
        urllib.request.urlopen(f"https://127.0.0.1:{port}", timeout=5, context=ssl.create_default_context()).close()
        deployment.check_command("bridge", "pause", "--keystore", "admin/guardian.json")
        deployment.resolve_epochs(2)

        def record_delays():
            for event, has_happened in ("pause", deployment.is_portal_paused()), ("root", deployment.get_relayed_epoch() == 2):
                if has_happened:
                    delays.setdefault(event, f"after {time.monotonic() - start_time:.1f} s")
            return len(delays) == 2

        holds = poll_until(record_delays, TIMEOUT_S - (time.monotonic() - start_time))
        for name in SERVICES:
            print(name, deployment.get_readiness(name))
        return (
            holds,
            f"the portal is paused and has the root of epoch 2 within {TIMEOUT_S} s, because the L1 node answers every new connection",
            f"pause: {delays.get('pause', 'none')}; root: {delays.get('root', 'none')}; "
            f"new connections to the L1 node: {len(set(list_client_ports(port)) - earlier_ports)}",
        )


run_reproduction(run_case)
