# Figures of 0.3.0

The two tables of the third release that [0.4.0's](figures-of-0.4.0.md) replaced. [The manual of 0.5.0](figures-of-0.5.0.md) has the method and the machines.

## 8,000 simulated nodes

Each node of [the fleet simulator](../crates/bench/README.md#whole-nodes) holds the 18 watches of a kubelet and a kube-proxy, with protobuf, TLS, HTTP/2 and gzip. Three of them are on *shared collections*, which every
node copies whole: 2,000 services, twice, and 2,000 endpoint slices. There are 400,000 pods, 3,000 writes of pods a second, and 4 controllers. kube-apiserver was not run at this size.

```sh
tidemark bench nodes --tls --cache-arg=--gzip=always    # at cf407a7
```

| | Tidemark | 0.2.0 | Floor |
| --- | --- | --- | --- |
| Resume: a node's pods, p99, s | 1.99 (1.89–2.1) | 2.8 (2.7–2.9) | 0.25 |
| Resume: the slowest shared collection, p99, s | 1.86 (1.82–2.0) | 2.8 (2.7–2.9) | 0.25 |
| Resume: controllers, s | 2.4 (2.4–3.2) | 3.4 (3.0–11.6) | up to 0.25 |
| Relist: a node's pods, p99, s | 2.8 (2.8–3.5) | 30 (29–30) | 2.0 (2.0–2.6) |
| Relist: a node's secrets, p99, s | 2.8 (2.8–3.4) | 5.1 (4.6–8.4) | 1.89 (1.83–2.4) |
| Relist: the slowest shared collection, p99, s | 7.8 (7.4–8.3) | 31 (30–34) | 6.8 (6.2–7.0) |
| Relist: controllers, s | 13.6 (13.0–14.8) | 37 (34–38) | 12.7 (12.0–13.0) |
| Write p99 during the resume, ms | 74 (64–84) | 91 (88–106) | |
| Write p99 during the relist, ms | 66 (62–70) | 100 (84–111) | |
| No fault: write to event for pods, p99, ms | 22 (21–24) | 83 (69–110) | |
| No fault: the same for endpoint slices, ms | 76 (72–76) | 142 (132–158) | |
| No fault: the three caches' CPU, cores | 9.8 (9.6–9.8) | 12.5 (12.1–12.8) | |
| A cache's peak memory in the relist, GB | 3.1 (3.1–3.1) | 2.9 (2.9–3.0) | |

In this table and the next, the floor of a resume is the clients' pause between tries, which is 50 to 250 ms. That of a relist is measured: it is the same fleet's first sync in the same runs,
on caches that were running and filled already. In one resume, one node of the 8,000 had to relist its pods. In one of 0.2.0's, a controller had to relist, which is its worst figure.

## 8,000 simulated agents

Each agent has one watch. There are 20 controllers, 400,000 pods (2 GB) and 3,000 writes a second, without TLS or gzip. Objects are JSON, except in the column "Protobuf".
"Edges" has three edges in front of the three caches, and all six are killed.

```sh
tidemark bench restarts    # at cf407a7, and † at 80cb670; also with --set encoding=protobuf, and with --edges 3
```

| | Tidemark | 0.2.0 | Floor | JSON † | Protobuf † | Edges † |
| --- | --- | --- | --- | --- | --- | --- |
| Resume: agents' p99, s | 0.28, 0.25 | 0.25 (0.25–0.25) | 0.25 | 0.25 | 0.24 | 0.39 |
| Resume: controllers, s | 0.48, 0.40 | 0.31 (0.31–0.33) | up to 0.25 | 0.34 | 0.28 | 2.8 |
| Relist: agents' p99, s | 0.77, 0.75 | 0.72 (0.71–0.74) | 0.44, 0.47 | 0.58 | 0.47 | 0.99 |
| Relist: controllers, s | 4.0, 4.4 | 3.9 (3.8–4.1) | 2.7, 3.0 | 3.3 | 2.5 | 5.1 |
| Write p99 during the resume, ms | 17.8, 19.8 | 31 (29–37) | | 21 | 17.9 | 19.7 |
| Write p99 during the relist, ms | 20, 20 | 38 (36–45) | | 32 | 21 | 24 |
| No fault: write to event, p99, ms | 6.2, 6.5 | 5.6 (5.2–6.2) | | 2.3 | 2.0 | 7.5 |
| No fault: CPU of all caches and edges, cores | 2.4, 2.6 | 2.5 (2.5–2.5) | | 2.9 | 2.8 | 5.0 |
| No fault: CPU of the three stores, cores | 4.6, 4.8 | 4.3 (4.3–4.4) | | 4.9 | 4.0 | 5.4 |
| No fault: peak memory of a cache, or of an edge, GB | 1.48, 1.47 | 1.51 (1.48–1.58) | | 1.46 | 1.41 | 0.75 |

At most one agent of the 8,000 had to relist after a resume, on either release. Resuming controllers are about 0.1 s later than on 0.2.0, and **behind edges 6 of the 20 had to relist.** Memory is below the 2 GB of data because values are [held packed](../docs/storage.md#values-in-memory).
