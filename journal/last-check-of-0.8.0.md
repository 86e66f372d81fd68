# The last check of 0.8.0

A model who wrote none of the servers listed [the promises](../audit/PROMISES.md), and checked what clients sent and received while nodes failed under load, in every mode.
The release's servers are those of commit b4555431.

**No run lost a confirmed write, or gave a stale or wrong answer, or skipped or repeated an event.** Two of the eight runs at full size failed, since some watchers had no state two minutes after the caches first started.
One waited for a lagging kube-apiserver, and the other's cause is only likely. Both runs went on through their faults, and every watcher caught up. The checker was wrong or weak four times, as told below.

## What ran on which build

A change to the replay in front of kube-apiserver was taken back while this check ran. So 22 scenarios of the long set and the small upgrades ran on 356ec668, which differs from b4555431 only in `crates/gateway`.
Of those, only the last upgrade has a kube-apiserver, and it ran again. Everything else ran on b4555431. All seeds were 1. The programs were built once, and the commands of `audit/run long` and `scripts/upgrade` ran side by side on them,
each in a network namespace of its own. The machine had 32 cores.

## The long set

Each scenario had three minutes of faults, and 316 keys. Up to 12 ran at once beside other tests, at a load average of up to 400.

| Scenarios | Revisions | Writes acknowledged | Requests over HTTP in `edits` | Reads | Events | Bookmarks and progress | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 988,744 | 944,570 | 175,686 | 1,932,832 | 24,077,125 | 760,524 | 24 passed. `alone` failed a wrong check (4), and its record passes the mended one |

They include 311,536 comparisons of stock informers' contents, 26,944 slices that edges joined, 54,018 versions compared with kube-apiserver's, and 10,003 reads during a ban.
A member was suspended 10 times, a lone store restarted 26 times, and caches in front of kube-apiserver took objects or changes from each other. Every cache that read etcd kept its witness on disk.

`scripts/upgrade 1d128150` passed. Its three recorded upgrades had 35,940 revisions, 76,634 reads and 854,920 events. Stock informers behind HAProxy came through the upgrades of all four kinds of installation with no relist, and no write failed.

## At full size

Each run had 400,000 pods, 8,000 agents and 12,204 watchers, and was offered 3,000 writes a second. The pods took 2 GB, or 0.6 GB with kube-apiserver. Faults went on for two minutes, or until the upgrade was done.
Two runs shared the machine, on 14 and 18 cores. The members' data was on tmpfs, so a sync cost nothing.

| Mode | Revisions | Writes acknowledged | Lists and states | Objects in them | Events | Resumes | Too old | Median writes a second | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Own store, with suspended members and lost disks (`fleet`, polled) | 372,817 | 371,631 | 19,853 | 2,961,160 | 1,667,281 | 36,752 | 21 | 2,588 | Passed |
| Edges | 431,190 | 431,420 | 36,305 | 4,102,529 | 2,008,843 | 53,697 | 14 | 2,972 | Passed |
| Writes over HTTP, behind HAProxy | 275,665 | 267,232 | 29,757 | 3,280,437 | 1,242,218 | 50,698 | 9 | 1,739 | Passed |
| In front of etcd | 481,030 | 478,859 | 32,178 | 3,845,948 | 1,364,364 | 68,681 | 9,115 | 1,489 | **Failed** (2) |
| In front of kube-apiserver 1.37, behind HAProxy (polled) | 711,190 | 709,838 | 22,440 | 3,003,046 | 2,084,129 | 45,282 | 3,396 | 2,703 | **Failed** (1) |
| Only the API of 1.34 | 470,082 | 470,024 | 34,732 | 4,213,341 | 850,601 | 48,419 | 12,696 | 2,980 | Passed |
| Upgrade from 0.7.0, own store | 182,150 | 182,096 | 16,516 | 2,734,023 | 830,349 | 26,369 | 3 | 2,986 | Passed |
| Upgrade from 0.7.0, in front of etcd | 264,357 | 263,996 | 18,971 | 2,853,432 | 1,220,436 | 32,911 | 221 | 2,864 | Passed |
| All | 3,188,481 | 3,175,096 | 210,752 | 26,993,916 | 11,268,221 | 362,809 | 25,475 | | |

Caches took their copies from each other in all three runs where they read etcd. The own store held its pods against the fixed bases, and the upgrade began with values of 0.7.0.

## What failed

No failed run was repeated on the same build, and no load, limit or seed was changed after one.

1. **In front of kube-apiserver, the fleet was not up within two minutes of the caches' first start,** for 8 of 12,204 watchers. The run went on, and broke no other promise.
   kube-apiserver's own watch cache was 20,000 revisions behind etcd, by its log, while three new caches listed 400,000 pods and it took 3,000 changes a second.
   A cache serves only versions that kube-apiserver has shown, so the three caches refused lists of pods for 94, 104 and 127 s. By then the audit's own witnesses lagged too (5).
   An earlier try, on 69bbad51 and about five cores, failed in the same way for 8,700 watchers, with kube-apiserver 42,000 revisions behind. **So this scenario has never passed at full size.** It passed in all three runs at an eighth of it.
2. **In front of etcd, one of two controllers had no list of all pods after two minutes.** The other 12,203 watchers had theirs, and two of the three caches were ready after 18 s. **This is not traced,** since the audit does not log single pages.
   The other controller seems to have needed about 55 s for its 2 GB. A list in 800 pages that outlasts the window of 60 s has its later pages fetched from etcd, and consistent reads did slow down from just then.
   The third cache, which follows the other two, also had to start its copy over once, and was ready only after 56 s. This scenario ran at full size only this once, and passed twice at an eighth of it.

The checker itself was wrong or weak four times. Another model read the changes for 3 and 4, and that of the ages in 5, and found them sound. The others have had no second reader.

3. **`alone` failed on the first build,** with thousands of violations. Since 0.8.0 a lone store skips ahead and compacts at each restart, and the checker could not follow. It now reads what the store holds after a skip, and searches for the order of the sent writes that leads there.
4. **That new check then failed two runs,** for an etcd watch that started exactly at the revision which the store had skipped to. That is lawful, and its events were right. Both records were judged again, and pass.
5. **`fleet-edges` failed at full size on 69bbad51,** when the audit had 1.4 cores. Its witnesses fell 194,000 revisions behind. Two controllers were late, and 17 answers of 410 were called recent, though their positions were over 23 s old.
   Ages now count from the acknowledgement. The lag had a second cause, found only in the last runs: thousands of readers polled for the witnesses, and so kept them behind. They now wait to be woken, which changes no rule.
   The two runs that are marked "polled" still polled. All their answers were judged, but their readers waited for up to 40 s, so they made few consistent reads during the faults.
6. **The first run of `fleet-edits` passed although every write got 403,** since caches take no anonymous writes through a balancer unless they are told to. A refused good write now fails a run, as does a run with hardly any writes.

## Earlier passes

On 4e689641, the other 24 scenarios of the long set passed, as did `scripts/upgrade` and all fleets at an eighth of their size. On 69bbad51, `fleet` and `fleet-edits` passed at full size. With other seeds, nine more runs passed on that build and 6557f457, and one failed (4).
The very first try at full size was stopped, since it got about two cores. None of these found a bug in the servers.

## Answers of 410 that were only logged

A 410 costs a relist, and is never a gap. Only `fleet-edges` and `fleet-edits` judge its age at full size. These were looked at:

- In front of etcd, most agents relisted after all of etcd and a cache had restarted together. [The manual](../docs/guarantees.md#after-a-restore-of-etcd) says so.
- A starting cache that knows only one member of etcd takes that member's restart, after an election, for a restart of all. It notes that in etcd, so caches that start with it or later refuse earlier revisions too. This is by reading `restores/judge.rs`, and has no script.
  It fits two runs, among them 3,224 answers of 410 in `fleet-gateway`, after etcd's leader and all caches had been killed together. The manual asks for every member in `--upstream`.
- With only the API, the clients of a cache that knows only one kube-apiserver relisted when that one restarted, as documented. The 12,696 answers at full size were not traced singly.

## The bugs' scripts

`bugs/run --all` ran once, at a load average of up to 480, and 1,002 of 1,008 were as expected. The program was replaced twice meanwhile: about 485 scripts ran on 6557f457, 226 on 356ec668, and the rest on b4555431.
The six ran again on b4555431 when the machine was quieter. None of them had shown a loss or a wrong answer.

| Script | At first | Again |
| --- | --- | --- |
| `starved_store_confirms_nothing` | Confirmed too few writes | The same, as with 0.7.0. [It is open again](bugs/starved_store_confirms_nothing.md) |
| `unnamed_build_answers_forwarded_list` | One case held a port that the next needed | Passed, once that was mended |
| `many_watched_kinds_starve_probes` | The machine was too busy to judge | Passed |
| `paused_cache_never_catches_etcd` | Reads were refused for 100 s, as the known issues say of a starved etcd | Passed |
| `sick_cache_keeps_clients` | Controllers' events took 2.6 s, where it allows 2 | Passed |
| `one_reset_keeps_watch_moving` | No list came from memory for 56 s. This is not traced | Passed, as did eight runs on 356ec668 |

## Not checked

- Rollbacks and restores of etcd, and so whether the witness on disk catches one. The runs show only that it raises no false alarm.
- Backups, restores, overrules, imports and exports. Power cuts that lose unsynced data, full disks and lost packets.
- At full size: stock informers, protobuf, leases, compares, compaction by clients, rights, real syncs, and upgrades with edges or kube-apiserver.
- With only the API: revocations, and revisions of several keys. In front of kube-apiserver: any kind but pods.
- Any time, rate or bound on memory. [PROMISES.md](../audit/PROMISES.md) has every promise that the audit leaves out.
- The recorded scenarios do not wholly cut caches off from etcd, because a cache also dials the addresses that the members advertise. Only the fleets close that way.
