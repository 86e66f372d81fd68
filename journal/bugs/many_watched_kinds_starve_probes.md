# Many watched kinds starve probes

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** Consistent lists of any other resource take 3 to 5 s, and some get no proof and are forwarded, with no fault and five writes a second. It takes plain use (one client watches 300 quiet custom kinds; lists were slower already at 120).

**Cause,** with the lines of e512f444. Each watched quiet kind opens short watches of 3 s on the same three connections every few seconds (gateway/src/kinds/reflector/prover.rs:200-224; cache/src/gateway/reflected/follower.rs:27). `Link::open` counts no streams (apiservers/spread.rs:48), so they fill kube-apiserver's limit for a connection, and all kinds' probes queue behind them.

**Fix.** At most 11 kinds share three connections, since each can have nine streams on one. Further kinds get further connections.

In the one run of the script that gave a verdict, 31 lists took at most 1.3 s. Two runs on an overloaded machine gave none. There lists were still slow, and
forwarded.

**Cost.** About 80 connections for 300 kinds in use. A kube-apiserver that takes fewer than its default of 100 streams can still make probes queue.

**Test.** `TestManagedClusterListsBesideItsWatch` ("the proofs of many kinds get further connections"), which fails without the fix, and
`bugs/scripts/many_watched_kinds_starve_probes.py`.
