# How the balancer talks to itself

**Result, which stands.** `deploy/haproxy.cfg` uses two TCP addresses on loopback, at the balancer's own port. `tidemark balancer config` derives them from `--listen`.

## The problem

The file needs two internal sockets: one through which a held dial comes in again, and one at which checks learn which caches listen. They were abstract Unix sockets. HAProxy 2.6 closes such a socket when it is asked to pause, so [a refused reload](bugs/refused_reload_closes_balancer.md) or [one by `-sf`](bugs/reload_crashes_balancer.md) ended the running balancer.

Their successors must work with and without a chroot, without root, and with several HAProxys on one machine.

## Options

| Way | Outcome |
| --- | --- |
| Sockets in the file system | Both scripts passed, once each, with no chroot. But HAProxy binds before it enters a chroot, and dials afterwards. So the two paths differ by a setting that the operator adds to the file later, and a wrong guess would fail only in an outage |
| `sockpair@` | By its source, it needs a descriptor that HAProxy's parent has opened |
| No sockets, with `haproxy.lua` setting the servers' states | Not tried. It would replace timings that were tuned in storms |
| TCP on loopback, at a fixed port | Not tried. Any program may hold that port for all addresses |
| TCP on loopback, at the balancer's own port | Chosen. Whoever held that port for all addresses would keep the balancer from starting anyway |

With 2.6.12 in Debian's chroot, as the user `haproxy`, the checks passed and the port survived both kinds of refused reload, with `--listen` at `0.0.0.0` and at `[::]`. So did 3.2.0, at `127.0.0.1`.

## What is left

A TCP dial completes only in HAProxy's next round of events, and the check of `outage` allows it 25 ms. If three in a row are late, the held dials go to caches that do not listen, and are tried again a second later. No storm at full size has been run with these sockets.
