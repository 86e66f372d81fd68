# One protocol number

**Result.** Every process names one number, `tidemark_proto::PROTOCOL`. It runs beside its own release and 0.5.0, and refuses older processes by name. Their data and backups still open.
A member whose release nobody knows counts as 0.5.0. The one number stands, but [0.8.0 runs beside 0.7.0 only](carry-less.md).

## The problem

0.5.0 ran beside every earlier release. The store had four version constants, and each guarded a feature. A member that had been added and not started might be of any release, so it switched all of them off:
no guarded revoke, no export, and [no eviction of a dead waiter](bugs/cancelled_retry_keeps_its_place.md). Six known issues concerned mixed releases, and for three of them no safe fix existed.
The runbook only ever promised "a release and the one before it".

## Options

| Option | Verdict |
| --- | --- |
| Keep the guards | About 500 lines and 400 of tests, in all processes together, and the six issues |
| Refuse every other number | Ends rolling upgrades |
| Refuse all before the last release | Chosen. One guard remains, `lowest_version`: a new kind of command is proposed only once every member is known to read it |
| Stop the upgraded member when it meets an old one | One forgotten machine could then stop a healthy cluster. So the old one only counts as down |

## How members refuse

A member hears a peer on a stream that starts with a report, and every report has carried a number since 0.2.0. If it is too low, the stream is dropped before the engine sees any of it.
So the old member's votes and acknowledgements count for nothing. The refusal goes to the log, to `tidemark status` and to a metric.

The other direction needed a trick, because 0.5.0's subscription has no number. It has a flag, `takes_parts`, which 0.4.0 lacks and without which 0.5.0 sends large frames whole.
Deleting the flag would have brought [a fault of slow links](bugs/large_entry_on_slow_link.md) back for the time of the upgrade. A flag and a number are the same on the wire, so that field now holds the protocol: 0 is refused, and 0.5.0 reads 3 as true.

Two things look like code for old programs, and stay. Two fields of the report are `optional`, because 0.5.0 takes their absence for 0.4.0. And a path that starts with `~/` is still taken literally if it exists, because a member's data may lie there.

## Checking the upgrade

The audit's upgrades have no TLS, edges, balancer or kube-apiserver, and allow a relist. So `compat/cmd/upgrade` takes the changelog's steps from 0.5.0, the balancer's new file last,
while 402 client-go informers follow 600 writes a second. Half of them never get an event. No informer listed again, each got every one of its writes once, and no write failed.

| Installation | Writes | Slowest write | Longest that an informer had no watch |
| --- | --- | --- | --- |
| Three members and three caches, with TLS | 32,631; 30,070 | 348; 39 ms | 1.6; 1.6 s |
| The same with three edges | 43,045; 41,170 | 235; 26 ms | 1.6; 1.6 s |
| Three caches in front of etcd | 19,188; 18,747 | 107; 29 ms | 1.2; 1.5 s |
| Three in front of two kube-apiservers | 24,904; 24,093 | 104; 40 ms | 1.6; 1.6 s |

The first figures are of d8582f5c on a very busy machine, and the second of dd824016. With the new caches' window cut to 1 ms, 181 informers listed again and the check failed, as it should.
All four passed again at 6daa1f0c, with no write over 113 ms. The audit's three upgrades passed at ef91b24c.

The first run in front of etcd stopped at `tidemark status`, which looks for a store on loopback unless `--endpoints` names etcd. That was the check's mistake, but the output showed
[advice for a flag that does not exist](bugs/status_advises_missing_flag.md).

The tests' fixtures are lone stores. So three members of each release from 0.1.0 to 0.5.0 also took 600 pod writes, were killed, and were started as 0.6.0. Every member had every key,
at the last revision and 400 before it, and each release's backup restored to the same.

## What went

The tests and scripts that needed a process of 0.3.0 or 0.4.0 are deleted. Four faults of the step to 0.5.0 moved from the known issues to that release's changelog: they still happen there, and no later release can mend them.
`bugs/scripts/old_member_is_refused.py` shows the refusal with a build of 0.4.0, and that its data opens.
