# Closing the connections of a dead or frozen cache

**Result, which stands.** `deploy/haproxy.lua` keeps one connection to each cache and asks `/livez` on it four times a second. It closes a cache's sessions once another cache has answered eight times meanwhile. Clients hear of a lost machine after 2.5 s, where 0.7.0 took 31 s, and never told them of a frozen one. It has since come to keep [three connections](pacing-dials.md#the-design), which take turns.

## The problem

A kubelet renews its lease on the connection of its watches, so that connection nearly always has unacknowledged data, and TCP then sends no keepalives. A frozen process's kernel acknowledges everything. Yet nobody may be cut by one failed dial, a busy or stopping cache, or a starved balancer: closing 3,000 nodes' connections in a storm doubles the storm.

The opposite fault was there too. The check of which caches listen timed out after 250 ms, once, and a starved HAProxy then took running caches for dead.

## Options

Only the first and the last were run. The others were rejected by reasoning about HAProxy 2.6.

| Way | Outcome |
| --- | --- |
| `on-marked-down shutdown-sessions` on the present servers | 0.8 s for a dead cache and 4.3 s for a frozen one, in one run of a prototype with no storm. But `observe layer4` marks a server down for one failed dial, a check's timeout cannot be told from the balancer's own delay, and sessions through `starting-cache-N` stay |
| The same without `observe` | A dial to a killed cache then waits 1 s for its retry, which hashing does not skip |
| Checks that go through the balancer's own `listening` port | At its limit of connections HAProxy does not accept those either, and would cut everybody |
| `tcp-ut`, or a lower `tcp_retries2` | They miss a frozen process, and the first [cuts slow readers](bugs/balancer_cuts_paused_upload.md) |
| A check that sends `shutdown sessions` to the administrator's socket | It needs such a socket at a fixed path |
| A Lua task | Chosen. It costs a second file, and leaves every tuned line of `haproxy.cfg` as it was |

## The rule

- **Silence is measured in other caches' answers,** not in time. A balancer that is starved or paused sees no answers from anybody, and cuts nobody. Only when no cache at all has answered for 32 of its own periods does it cut without that.
- **Only a connection that has been answered once counts.** A cache near its limit of open files leaves new dials in the kernel's queue on purpose, so the delay of a new connection says nothing.
- **A cache listens while that connection is open.** Only a failed dial or a silence takes it out.

A first draft made a new connection for each question, since a TLS port closed a plain one after each answer. It now keeps one for `/livez`, within the 10 s that any stranger gets. A cache of 0.7.0 with TLS is therefore never cut, which is how it was.

## Measured

`compat/bench nodes` with 200 nodes and 2,000 pods, a debug build, and single runs on a machine whose load was near 100. Times are from the fault.

| Scenario | 0.7.0: 99% are fresh, s | Now | Now: the lost machine's nodes are told |
| --- | --- | --- | --- |
| `dead-haproxy` | 36 | 13.6 | 2.5 |
| `frozen-after-restart-haproxy` | 47 | 15.3 | 1.7 at the median |

## What is left

The goals of 5 and 8 s were missed then, because the other caches needed about 10 s more. [A second watch](lost-machines.md) has since removed that wait.

A cache that freezes while none of the three connections has been answered is left to the keepalives and the clients' pings. The balancer [now keeps an answered one](bugs/balancer_keeps_frozen_full_cache.md) until the others have been, or until the cache closes it after 10 s.
