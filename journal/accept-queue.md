# The kernel's backlog

## Problem

[handshake-floods.md](handshake-floods.md) left two misses. In `connection-limit`, evicted connections return faster than
two processors accept them. In mix 19 of seed 36001, about 8,700 abandoned handshakes arrive a second. By arithmetic, a full
backlog of 4,096 at 10,000 accepts a second delays every connection by 0.4 s, and an overflow adds a second. No credential
helps, because none has been read yet. A restarted prover opened two connections, one after the other.

## Options

| option | result |
|---|---|
| a larger table; `TCP_DEFER_ACCEPT` | Not built. More connections, or one byte on each, defeat them. |
| accept and close faster | Not built. It spends one of two processors on a race with the sender. |
| a socket filter that drops the busiest networks' SYN segments while the backlog is long (fe6c09a) | Its tests passed as root. For another user, Linux 7.3 refused `SO_ATTACH_FILTER` on a TCP socket, and the systemd units grant no capability. A benchmark as root would have hidden that. |
| three `SO_REUSEPORT` sockets, and a classic BPF program that selects one by the source (e386b45) | Chosen. Its tests pass without privileges, and it drops nothing itself. |
| the same, and at most 3,000 accepts a second from the flood's socket | One run each: a bonded connection in `connection-limit` took 145 instead of 194 ms, and a new client 142 instead of 100. Under a flood of the rollup node, seal to proposal fell from 102 to 24 ms. Not kept: it would slow all users behind a proxy, and both variants met the targets. |

Go listens with Multipath TCP by default, and such a socket refused the filter, so go.mod turns that off. The first socket is
bound without `SO_REUSEPORT`, so that a second process on the port still fails.

A network counts as flooding by its recent connections, less those that finished a TLS handshake or showed the priority token.
Counting arrivals alone would not do: the benchmark's honest network opens 24 connections a second, and each flooding one 40.

## The deployment's other hosts

The third socket is for the addresses of the other replicas' hosts, and each such address has its own account in the queue of
credentials and in eviction. With its role, a service there shares no backlog and no tier with the public. I preferred this to a
second private port, which needs a firewall rule and a fallback during upgrades. It covers no host without a replica, and a proxy on
a replica's host that forwards to another replica shares it. It has unit tests, and was not measured under a flood.

## Round trips of a restart

| step of a prover before its first job | before | after |
|---|---|---|
| TCP, TLS, upgrade, `getConfig`, `getChallenge`, `authenticate` | 6 | 5: two calls are sent together |
| `getSummary`, `getAccount`, the recorded claim | 3 | 3 |
| the connection for pages | 6 | 0: it opens beside the first |
| resolved epochs, claims, divergences | 3 | 3 |

That is 11 instead of 18, counted in the code, and one wait in the backlog instead of two. Changed rules add one `getConfig`.

## Result

`arbiter-bench search --load-processors 6 --proof-cost 100ms --replica-processors 2` on 16 cores of a 32-core VM, one run each, at
e39d87c. The earlier figures are the published ones. The backlogs and the round trips were not measured separately.

| mix | measure, ms | before | after |
|---|---|---|---|
| `connection-limit` | prover restart | 1,304 | 105 |
| | a newly bonded client connects | 2,948 | 194 |
| | a new anonymous client has the root | 732 | 100 |
| 19 of seed 36001 | prover restart | 1,030 | 204 |

A flood from more than 2,000 networks still fills the default backlog, and a client in a flooding network shares the flood's.
