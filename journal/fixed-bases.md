# Fixed bases

**Result.** Each value is packed against a text that is shipped in the program, one for each of seven groups of kinds and each encoding. A real pod's code is half of
what 0.7.0 held. With a smaller record, a pod takes 0.57 of 0.7.0's memory in a member and 0.59 in a cache, which misses the goal of 0.55. A lease takes 0.63 and 0.65, which
meets 0.65. The decision stands. This is format 7 and protocol 5.

All figures are from **a very busy machine** (32 cores, with a load of 80 to 160). Sizes can be trusted. The packer's times come from one process, in which both versions alternated.

## The problem

0.7.0 closed a leak by [packing each value alone](no-shared-bases.md). [Real pods](real-pods.md) then took about 5,300 bytes each, and leases, which were too short to be packed, about 1,000.
Half of a pod is text that Kubernetes writes into every pod, above all its managed fields. A text that holds nobody's data can predict that and leak nothing.

## Memory

`footprint` and `footprint-leases`, with a million objects, in one run each. Bytes for each object in a member; in a cache.

| | Pods, loaded | Restarted | Leases, loaded | Restarted |
| --- | --- | --- | --- | --- |
| 0.7.0 | 4,972; 5,058 | 5,382; 5,269 | 974; 949 | 1,050; 961 |
| Fixed bases and the smaller record | 2,944; 2,906 | 3,067; 3,095 | 632; 622 | 664; 623 |

| Change | What it saves by itself | How that is known |
| --- | --- | --- |
| The bases (`9eb287f2`) | 1,707 bytes of a pod's code, and 299 of a lease's | The recorded workloads |
| A value has 48 bytes inline, and not 72 | 48 bytes in a member | The allocator's size classes |
| A cache's slot for conversions has 8 bytes, and not 16 | With the last row, 32 bytes in a cache | The same |
| A copy may replace the one before it, and one place in the base is tried | 25 bytes of a pod. It came after the runs above | The recorded workloads |

By our count, a pod in a member now has about 1,800 bytes of code, 250 of outline, 210 that the allocator's size classes add to those, 112 of record, 96 of key and 80 of trees. Its event adds 300 until it is compacted.
The 450 beyond that after a restart are probably memory that the load has freed. An idle member still had them 90 s later, while a cache was down to 2,965. Giving them back at once would meet the goal in a member.
We left that, because the caches' copies come right after a start, and [fresh memory is slow](packed-values.md).

## The bases

`scripts/recorder/train_bases.py` takes, again and again, the KiB of a training object that has the most phrases which other objects share and the base still lacks. It first blanks all times, since both
recordings are of one day. We ran it with one set of parameters. The packer's were tuned on the judged objects, and moved their size by a few percent. Both families have the same played kubelet, which flatters a pod's status.

| Mean bytes, of objects that it was not trained on | Stored | Packed with no base | With the base, in a first version of the packer |
| --- | --- | --- | --- |
| Pod; in JSON | 6,330; 9,142 | 3,466; 4,407 | 1,795; 1,871 |
| Lease | 504; 803 | 453; 590. 0.7.0 did not pack them | 205; 197 |
| Node | 7,485; 9,179 | 3,911; 4,250 | 2,654; 2,671 |
| Deployment | 4,581; 6,184 | 2,755; 3,313 | 1,315; 1,352 |
| Endpoint slice | 1,168; 1,682 | 964; 1,226 | 440; 396 |
| Config map, with the base for all other kinds | 714; 898 | 654; 807 | 510; 481 |

Nearly all literals that are left are a workload's own names, settings and identifiers, so a larger base would gain little. The base is chosen by the kind that the value itself names, and not by its key. So members, caches in front of etcd
and the gateway all pack alike, with no catalog.

## The packer

A pod in protobuf. The time is against 0.7.0's packer, alternating 150 times in one process.

| Design | Bytes | Steps | Time to pack |
| --- | --- | --- | --- |
| 0.7.0 | 3,466 | 164 | 1 |
| Two places in the base for each word (`9eb287f2`) | 1,759 | 157 | Not compared in this way |
| The same, and a copy may replace the one before it | 1,702 | 142 | 1.36 |
| The same with one place | 1,734 | 149 | 1.08 |
| **The same, with a short way for few literals** | 1,734 | 149 | 0.98. In JSON 0.85 |

Unpacking takes 0.92 of the time. We first believed that two places were faster than 0.7.0, because we had compared with the new packer and an empty base, which makes futile look-ups.
A step for a UUID would save about 28 bytes of each object. It changes the code, and was not built.

Whether a whole list in protobuf is no slower is **not settled**. In the runs above it took 7.0 core-µs for each pod against 5.3, and 1.06 for each lease against 0.90. Three runs side by side, with 400,000 pods and a load of
over 200, gave 9.8, 7.5 and 5.9 against 7.4, 7.1 and 6.7. Only 0.7.0 was built with link-time optimisation.

## Beside 0.7.0

The top byte of a code's count of steps was always zero, and now names its base. So no block, feed or snapshot has a new layout, a reader needs no context, and 0.7.0 refuses such a code instead of misreading it.

| Option | Verdict |
| --- | --- |
| Name a base only in memory, and never in a log or a stream | No negotiation at all. But every member and cache would pack every value again, which a copy cannot afford |
| One switch for the cluster, once all processes are upgraded | Nobody knows all caches, and in front of etcd nothing of ours hears them |
| **Hold every value with its base, and pack it anew for a reader that has not said that it knows that** | Chosen. One function does it. A request says how many bases its caller knows, and a member that fetches a snapshot names its protocol |

Only the log cannot be written for each reader. Once all members have protocol 5 and [all voters are healthy](bugs/last_upgrade_waits_for_dead_member.md), the leader records that in the membership, as each member's least version. A member names a base in a proposal
only after it has seen that committed. So every log has the requirement before the first such command, and a member that finds it there, even uncommitted, refuses 0.7.0 and sends it nothing more. That holds after
[a power cut](bugs/restarted_members_admit_old_release.md). The command also has a new kind. Should 0.7.0 ever get one, it stops, whereas it would have failed a known kind and gone on with a state of its own.

Codes of 0.7.0 are packed anew in the background, by the task that packs a cache's values. Doing that while loading would have slowed an upgrade's restarts. Backups hold plain values, as before. During an upgrade, a copy by an old cache costs its
server one packing for each object.

## A member's start

A member read its records into the index by owner one at a time, after it had passed `/readyz`. With 10 million objects that took 34 s. It now sorts them into their groups on all cores before it is ready. The snapshot's trees and events are built on all cores too,
and a search of the sorted keys has replaced a hash table that one core filled. The index's past events, and an index that a cache asks for later, are still read in steps, because streams wait meanwhile. The gain has not been timed.
