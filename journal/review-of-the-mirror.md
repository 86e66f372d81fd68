# Reading the mirror after it learnt to serve without a state

**Problem.** [Serving before the state has arrived](starting-without-state.md) rewrote most of the mirror. Every earlier
[broad reading](reviews.md) had found wrong answers that the fault tests missed, so a model that had written none of it read it at
`e5577e9`. A bug counted once a test had failed on it. The tests are in `crates/tidemark/tests/cluster/` unless a path is given.

## Findings

| Round | Bug | Fix | Test |
| --- | --- | --- | --- |
| 1 | **A wrong answer.** A streamed list waits up to 2 s for a revision that it can end on. If etcd was restored under its old identity meanwhile, the old state was followed by the new history's events, less those up to the old revision | A view names its era, and a cursor starts only in that era | `replaced_midway::a_streamed_list_of_one_history_…` |
| 1 | **A hang.** A fetch of an old state that connected while the history was being replaced waited for good. It held the only turn, so every later late page got 429, and it kept the whole old state in memory | The fetch ends with its era | `replaced_midway::a_fetch_of_an_old_state_…` |
| 1 | **Memory.** Each of twelve segments of the past could take the whole room of the window: 526 MiB for a window of 40 MiB | A segment that is read ahead gets a twelfth. If it needs more, it is read again in its turn | `starting_costs::the_segments_of_the_past_…` |
| 1 | **Memory and load on the store.** A range that all agents list was fetched again for every batch of them, and each copy of up to 8 MiB stayed until its clients had read it. 38 lists made 38 fetches | Ranges are kept, up to 256 MiB, and the window brings them forward. 38 lists make one fetch | `starting_costs::a_collection_that_every_agent_lists_…` |
| 2 | **A lost right kept working.** In front of kube-apiserver, the index of role bindings is brought forward by the keys that changed. After a restore of etcd under its old identity it could go on from a revision of the old history, and keep bindings that no longer existed | The gateway's position names the era | In `cache/src/gateway/memory.rs`. It tests the position, and no whole request |

Three of the five are of one kind: code that told histories apart by the identity, or not at all. The era lived beside the views, so
comparing it took a second lookup, and could race with their publication. It is now in each view.

One more change [got its test only later](bugs/loosened_checks.md). The rest after a fetch of an old state was four times its whole duration, so five minutes without
a leader would have cost twenty more; now only the time in calls to the store counts.

The second round covered the first one's fixes, the mass delete, the throttle and the shared blocks. A third covered admission, rights and the
remaining uses of the identity, and found nothing.

## Left as it is

None of these has a test.

| What | Why it stays |
| --- | --- |
| The window is charged for replaced versions only. The newest version of each key in a backfill is a copy that the state does not share, so it is free | It is at most one more copy of the live data, and goes at the first trims. Charging it would halve how far back a restarted cache reaches, which needs measuring first |
| An HTTP/2 proxy that keeps its connection through a restore of etcd is not asked to replay events | Distrusting a connection after any refusal would turn an election on an idle etcd into a refill, and "too old" for all. [Guarantees](../docs/guarantees.md) says so |
| A block of older events is trusted to follow each update with its previous version, whose key is not checked | We found no way for our servers to leave one out |
| The replay compares only applied events. A copy or a subset may be some milliseconds ahead of them | The backup would have to be taken within those milliseconds of the failure, and restored under the same identity |
| If `--upstream` names two live stores, the cache takes whichever answers for a replacement of the other, also on its return to its home member | A hedged probe does the same, so a check on that return alone would mend nothing |
| A get, or a list of one namespace, from a starting cache succeeds although the collection has an encrypted value elsewhere. A filled cache answers 500 | The early answer is exact |

## The tests that changed with the rewrite

| Change | Verdict |
| --- | --- |
| `barrier.rs`, in `1ac14b2` | As strict. All six tests keep their steps. One now compares every expired read, where it counted them, and two are new |
| Three tests in `odd_upstreams.rs` and `http_api/transport.rs` hide Tidemark's own calls | As strict: their assertions are the same, and a history is still replaced under one identity. They notice it by the lower revision, as before. The replay is tested in `starting.rs`, and on real etcd in `compat` |
| `a_fill_whose_scans_fail_…` sets a window of 16 MiB | As strict for what it names. It still writes 400 MiB against a cap of 256, so a fill that kept every version would fail. The window that a first fill now keeps is a new, bounded cost |
| `seeds.rs`, in `b5c3ceb` | Stricter. The 300 seeds and the 24 replayed ones draw what they drew before, and 200 and 12 are added |

## Not read

The etcd front end's relays and its passing on of calls, and the packed format of blocks.
Catalog replacement and mixed versions were only reasoned about, with no run. So were races of microseconds between threads, which no test here can force.
