# Real pods, and the figures that work on memory and dials starts from

**The simulator now has pods that a real control plane stored, for templates that we wrote.** They have 6,582 bytes in protobuf, of which 0.7.0 holds
3,567. Pods of 261 public workloads had 6,400 and 3,420. A member or a cache of 0.7.0 takes 5,300 to 5,700 bytes for each. The decision stands.

All figures are from single runs of 1d128150's servers, on five cores of **a very busy machine** (32 cores, with a load of 40 to 200), driven by a debug build of the
simulator or by 1d128150's own. Sizes can be trusted. Times only show that the benchmarks work, so measure both builds again in one sitting.

## The problem

The synthetic pods have 3,000 bytes in protobuf, no managed fields, and random tokens that no base can predict. A fixed base takes them to 0.77 of
their held size and real ones to 0.49, so they would misjudge that work.

## Options

| Option | Verdict |
| --- | --- |
| Ship the pods of the public workloads | They are other people's text |
| Write more fields into the synthetic pods, in both encodings | Not tried. The managed fields would be our guess, and they are what a base gains most on |
| Decode a recorded pod, change it and encode it again | Not tried. It needs Kubernetes' schema, and the checker must share no code with the servers |
| **Replace texts in the recorded bytes by others of the same length** | Chosen. Only the name and one label change their length, and both encodings remain kube-apiserver's own |

kube-apiserver 1.34 served 3,000 such pods from etcd, in both encodings and with writes, and every byte matched.

[Two families of templates](../crates/bench/recorded/README.md) keep a base from being judged on what it was trained on.

| Mean bytes | Stored | Held by 0.7.0 | With a base from the training family |
| --- | --- | --- | --- |
| A pod in protobuf | 6,582 | 3,567 | 1,904 |
| The public workloads' | 6,400 | 3,420 | 1,650 |
| A pod in JSON | 9,545 | 4,544 | 2,033 |
| The public workloads' | 9,200 | 4,311 | 1,614 |
| A lease | 504 | 504 | 202 |
| A lease of a node with a cloud's long name | | 576 | 291 |

Our base here was only the first 16 KiB of the largest training objects, with a prototype of the packer. The public workloads' base was trained with more care.

## What went wrong

- **The first recording failed the check of protobuf read as JSON.** Go writes `&`, `<` and `>` as `\u0026` and so on, and Tidemark writes them as they are. The values were
  equal in all 14 pods that differed, but the checker compares bytes. The workloads' templates now avoid those characters.
- The first lease was recorded as it was created. Its creation time then equalled its time of renewal, and both would have changed with every write. It is now renewed once.

A write does not know the version before it, so a pod can go from terminating to ready. Only 60 templates make up all pods, so a compressor with a window
over many apps finds more to share than in a real cluster.

## Memory and lists in 0.7.0

`footprint --scale 0.2`, the same with `--set encoding=json`, and `footprint-leases --scale 0.5`:

| For each object | 200,000 pods in protobuf | Stored as JSON | 500,000 leases |
| --- | --- | --- | --- |
| Bytes in a member; in a cache, after the load | 5,378; 5,262 | 6,557; 6,422 | 1,014; 977 |
| The same after a restart | 5,578; 5,749 | 6,760; 6,875 | 1,205; 1,088 |
| Bytes in the cache just after both lists | 8,083 | 8,746 | 1,991 |
| A list in protobuf: core-µs; its first byte | 10.9; 0.10 s | 67.9; 2.8 s | 1.6; 0.43 s |
| A list in JSON | 66.7; 1.7 s | 9.8; 0.03 s | 7.5; 0.83 s |

`ten-million` has run only at `--scale 0.01`. There, nodes had their pods 1.4 s after everything had started again.

## Dials in 0.7.0

1,000 real nodes, with one core for the three caches or edges. [The command](../crates/bench/README.md#real-nodes) had shorter phases.

| | Resume, p99 in s | Handshakes for each node | Relist, s | Lost watches |
| --- | --- | --- | --- | --- |
| As shipped, with RSA keys | 25 | 9.1 | 30 | 0 |
| A P-256 serving key | 13 | 4.0 | 22 | 0 |
| Three edges | 21 | 15.9 | 34 | 3,765 |
| Eight nodes behind each address | 35 | 8.2 | 29 | 0 |
| A balancer that tells only addresses | 229 | 43 | 128 | 967 |
| One that tells nothing | 184 | 56 | 75 | 3,306 |

We expected fewer nodes to stay below the cliff. On this machine they did not: 500 took 13 s with 8.7 handshakes each, and 200 took 4.1 s with 7.2. Finding where
the cliff begins needs cores that run nothing else.
