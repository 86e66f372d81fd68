# Running beside 0.7.0 only

**Result.** 0.8.0 upgrades one process at a time only from 0.7.0. `OLDEST_PROTOCOL` is 4, so a member of 0.5.0 or 0.6.0 is refused by name. Their data, backups and keys still open.
The decision stands, and supersedes the limit of [one-protocol](one-protocol.md).

| Lines | Deleted | Added |
| --- | --- | --- |
| The servers and commands | 623 | 235 |
| Their tests | 266 | 145 |
| The bugs' scripts and rigs | 1,131 | 177 |
| The audit and other scripts | 37 | 19 |

The changelog had 14,000 words. The steps that an older installation still needs take 2,300, in [the upgrade guide](../docs/upgrading.md).

## The problem

0.7.0 ran beside two earlier releases. Each new path had to be right beside both, CI made a release build of each, and two open bugs came only from those mixes. Some of that code guessed: it took an error's text for proof that a write had no effect,
and took 5 s of silence for proof that no old cache was running.

## Options

| Option | Verdict |
| --- | --- |
| Keep both releases | Every later change has to be ported to them |
| Drop 0.5.0 only | Most of the code would go. But one open bug would stay, and CI would still build two releases |
| Drop both | Chosen. An operator passes through 0.7.0, or [stops everything](../docs/upgrading.md#from-an-earlier-release) |
| Drop their formats too | No. A cluster of 0.7.0 may hold their logs, snapshots and keys, and backups live for years |

## What went

Each row was checked against the source of 0.7.0, `1d128150`.

| Code | Why 0.7.0 does not need it |
| --- | --- |
| Plain transactions and plain snapshots while a member may run 0.5.0, and the refusals of `writers` and of objects without a `spec` | It reads the packed forms, whatever it believes of the other members |
| A second kind of guarded revocation | It applies `ProtectedRevoke` |
| The pause while a member of 0.5.0 serves a discarded history | It follows verdicts |
| A version that could fall again until all members had reached 4 | No admitted member is below 4 |
| Bases on feeds and in blocks (`kv/src/revealed.rs`) | It repacks an inherited value before it sends it. A base is now refused by name |
| "Not taken" and "another history" judged by an error's text | It marks both in metadata. A refusal without the mark has an unknown outcome |
| `tidemark-other-run`, a timeline in place of a run, `reads_codes`, `knows_its_start`, relayed answers without a limit, and flows guessed from a client's name | It sends none of the first, reads none of the next three, and always sends a limit and a flow |
| Trust by runs and by comparison at Tidemark's store, also on edges | Its members name timelines. A server of the store that names none is refused by name. That path now serves only etcd |
| The dispute with caches of 0.5.0 in `collections apply` and `move`, which took 5 s | Its caches follow the record |
| Choosing a copy among members that name no term | It names one |
| The audit's exemptions for an earlier build | Upgrades now get every check, with protobuf and stock clients |

## What stayed

| Code | Why |
| --- | --- |
| `mvcc/src/bases.rs`, `history/src/value/inherited.rs`, `Rebase`, and the leader's erasure of bases | Logs and snapshots of 0.6.0 name bases, and 0.7.0 keeps and proposes them |
| `Command::Txn`, `VouchedTxn`, `GuardedRevoke`, and plain snapshots | They are in old logs and in every backup. 0.7.0 also proposes them until it has seen all members' versions |
| Notes beside damaged values | 0.5.0 stored them |
| The keys `tidemark_definitions1_*` and `tidemark_defaults_*`, and the refusal of a first record that contradicts them | Without them, an upgrade would resume watches across a change, or list the wrong prefix |
| Forks of a store that grew from one member | Its old disks may still be around |
| `store/src/timeline.rs`, and the refusal of a list of timelines that begins too late | The data of 0.5.0 has no timelines |
| Ignoring `tidemark-run` beside a position | 0.7.0 sends both |

## The scripts

Eighteen scripts needed an old process beside a new one, or the wait for one, and are deleted. Their entries say so. Thirteen ask the same of 0.7.0. Thirteen now make their data under 0.5.0, and stop it before this build starts.
No simpler source has that data, since later stores refuse damage and do not grow. So `bugs/install --all` builds 0.5.0 and 0.6.0, and CI builds only 0.7.0.

## What is not refused

Caches name no protocol, so a member cannot tell one of 0.6.0 from one of 0.7.0. Nor can a cache tell such a server before it sends a base. In front of etcd, nothing of ours hears an old cache at all.
The upgrade guide therefore tells the operator to leave none running.

## How it was checked

All on debug builds of `89203700`, on three cores of a busy machine.

- The two steps of `scripts/upgrade 1d128150` passed: the audit's three upgrades, and four installations with stock informers, of which none listed again.
- Three members of 0.6.0 held 5.7 MB of values in 0.3 MB, so against bases. They were upgraded in turn to 0.7.0 and to this build, and one of each release was emptied meanwhile. At each mix, a new cache and a new edge listed every object and replayed every event.
  A cache of this build in front of 0.6.0 stayed unready, and named that release.

One guess was wrong. Several tests hid a store's timelines to reach the comparison of states, and so looked like tests of 0.5.0. That code is live in front of etcd, so they now make the store answer as a cache in front of etcd does.
