# Tests that changed on the way to 0.8.0

**Result.** A model that wrote none of them read the changed tests that nobody else had checked. Three were weaker than before, and one was looser than its own results. All four are mended, and none hid a bug.
Four changes had no test, and each has one now. The reader made those mends, and nobody checked them.

## Verdicts

| Change | Verdict |
| --- | --- |
| `313607ed`: the simulation counts a reading that finds no note | **Weaker.** Any empty answer began a reading, a probe's too, so a later question for etcd's version could excuse a needless relist. Now only a read of the note does. The default seeds and 450 others pass, and a cache that doubts without cause fails 2 seeds of 30 |
| `313607ed`: doubts are inherited only from caches that were asked | Stricter |
| `1e0c7c18`: a refused page is judged by the cache that refused it | As strict. It judged the wrong cache before |
| `20a09789`, `e9f511fa`: the simulated operator runs `member disk-lost`, and repeats it | As strict: only for a member that was never ready. Seed 30270 fails without the fix in `f48ea463` |
| `206481d2`: the abandoned replay | **Weaker.** One slow server replaced the quick case, and the named revision could be 2,000 off. Both cases run now, with the exact revision |
| `85a6733a`, `85ca1f16`: limits on a replay's watches | They follow a design that opens more watches. The limit for healthy servers goes from 27 to 22, where 20 are opened |
| `d63de41c`: behind a full link, 10 of 3,000 programs may lose their dial | The test was new, and the [manual](../docs/deployment.md) admits the loss. It allowed more than happens, so it now allows the 4 and 8 that do, and 3,030 handshakes in place of 3,500 |
| `94595a90`: a silent cache is dialled once | **Weaker.** It no longer asked for a past, nor a second time. It does both again |
| `peer_of_cloned_etcd_gives_copy.py` | Stricter: it counts the keys taken, and demands the refusal. Not run again on a build without the fix |
| `suspended_old_member_cannot_return.py` | Stricter. It shows its bug, and its control passes |
| `f3bad704`: benchmarks between machines | As strict, by reading. A loss is timed from the server's last answer, which errs against us |
| `joining.rs`, the quiet crowd, the queue of 64 dials, the second 410 | Already mended |
| `9b82dc9d`: the audit follows a lone store's skips | By reading, any "too old" passed for a skip. Its author then demanded a real jump, and a restart for each |
| `ab95b4d1`: a refused `$patch: replace` is sent again as a deletion | As strict, by reading. A needless refusal still shows as a difference |
| `ed10e3d9`: three scripts of wrong copies | As strict, by reading. Each still demands that the wrong copy was found |

## New tests

Each failed with its change taken out.

| Change | Test |
| --- | --- |
| [A kind starts over, and fetches by name](cold-start-with-the-api.md) | Two cases of `TestManagedClusterListsBesideItsWatch` |
| [No kind is located while the store is silent](listing-at-once.md) | `a_kind_is_not_located_again_until_a_silent_store_answers` |
| [The feed stays with a current member](keeping-etcd-busy.md) | `the_feed_stays_for_a_while_…` in `lagging_etcd.rs`. That it moves to no dead member still has no test |

The first form of the start-over's test failed once in 20 runs. It demanded a write in a list that could have begun before that write. It now lists once more, and passed 40 of 40.

## Left as it is

- `scripts/haproxy-config` repeats `tidemark balancer config`. Benchmarks need it for an inherited socket, for several balancers on one address, and for 0.7.0, which lacks the command. A test now holds the two to the same rules.
- A search for repeated code found up to 80 lines shared between the bugs' scripts, and no identical run over 16 lines within any of eight crates of the servers.
- We rewrote a settings file, limits, collections, a CRD, a kubeconfig, a certificate and a key in 167 ways, as editors and people do. None was misread. Each refusal named its cause. A kind may end in a period, which Kubernetes forbids.
