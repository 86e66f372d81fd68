# Review of the outages, and of our own HTTP/2 server

**Result.** A separate reading of the code, with new cases, found five faults, and all are fixed. The worst starved the later watchers of a connection
that carries many. The 24 scripts that had reproduced these outages all pass; they are not in the repository. Runs used a debug build, on 32 shared cores at a load of 100 to 240.

## Faults

| Fault | Found by | Before | Fix |
| --- | --- | --- | --- |
| A connection from another machine got one turn of 112 KB in each of a crowd's beats, and each turn began at its lowest stream. Loopback needs no turns, so no process test showed it | Reading | With 300 watchers on one connection, one event took 494 ms. With backlogs, the last watcher's first event took 258 s. Both in virtual time | A turn that is used up is followed by another, which begins after the last writer. Under 20 ms and 200 ms |
| A request on a stream number that was past got no answer, and data on a closed stream got no reset | Reading, and h2spec | 5 of h2spec's cases failed | GOAWAY, and RST_STREAM |
| A stream that was being read kept its first window of 256 KiB until half of that was read | A burst of 60,000 lease renewals, from a client that ignores flow control | The stream was reset. A client that obeys would only have waited | The first read widens the window |
| A script that moves a store of one member can remove the old one before any cache has read the new one's address | A new case | Caches and edges answered nothing, in three runs of three | The removal of one of two voters waits 2 s |
| A raw `<`, `>` or `"` in an HTTP/1.1 URL got 400 | Known | | The request line is escaped before hyper reads it. That cannot be done after a request with a body, since only hyper knows where that ends |

Reading also showed that cancelled streams stayed in a connection's queue for room, four bytes each, for as long as the client gave none.
They are now swept out. [Its test came later](bugs/loosened_checks.md).

## The HTTP/2 server and the scheduler

Reading found no lost wake-up, no leak of turns or places, and no panic. Two seeded tests now check the session: 3,000 conversations with
damaged frames must end in an answered ping or a GOAWAY, and under changing windows the answers must use exactly the room that they have.
Neither found a fault. h2spec 2.2.1 passes 142 of its 146 cases, and `compat/suite/h2spec_test.go` says why four do not apply.

The scheduler's tests were weaker than those of the lanes and the pacer in four places, and each has a test again: only a flood slows bulk
answers, large answers give way to urgent reads, a full queue takes a bounded number from other clients, and a backlog holds up no other watcher.

**A test that failed once.** `stalled_watchers_cost_little_memory_and_are_dropped` gave up waiting for a stall to be counted. Its client was
our own dialer, which hangs up when a ping has no answer for 5 s. The watchers are then gone before their 45 s are over, and nothing is counted.
Freezing the cache for 12 s gives the same failure. The log of the first failure was not at hand, so this is the likely cause and not a proven one.
The test now includes that freeze, and its client waits for its pings.

## New cases

| Kind | Case | Verdict |
| --- | --- | --- |
| Connection limit | 600 connections that say nothing, half a request or only HTTP/2's preface, at a store and a cache with 400 descriptors | `/livez` and `/metrics` answer within 1.9 s |
| Log files | 100 MB written to that full store | All writes succeed |
| Moved store | One member is moved with no pause between the steps | **Failed.** See above |
| Webhooks | A mutating webhook denies everything with 401. Lists, watches, a custom kind, a token, a restart, 60 watches of one user | As at kube-apiserver |
| Priority levels | The cache restarts while `workload-high` is full. Then a watch, a node's pods and a lease are read | None fails, or takes 3 s |
| Frozen kube-apiserver | The one in the kubeconfig freezes, the cache restarts meanwhile, and then the other is killed | None of 1,011 reads fails. Two took 2.2 s |
| Noisy caller | 300 writes held half sent, while watches and writes are begun and dropped | Another caller's 100 writes succeed, the slowest in 0.24 s |
| Bad objects | Garbage in four kinds at once, one of them role bindings, before and after a restart | Healthy namespaces are served. The first list of a kind took 9 s, and 3 s at kube-apiserver |
| First read of a large kind | Twelve watches and lists of one config map, while a wide list of 50 MB is under way | All within 0.62 s |
| Mass delete | A lease with 50,000 keys is revoked. Ten deletions of 10,000 while the cache is frozen | Lists are back after 1.9 s and 0.1 s |
| Old resumes | Twenty resumes, each 900 revisions older than the last | All served. etcd's slowest write took 0.15 s |
| etcd's auth | A user with no rights on 3.7.4, who is then given the prefix | The log names the cause, and the cache gets ready with no restart |
| Front proxy | Ten mixes of certificates and headers: no user, two users, groups with commas, impersonation, a wrong name, a wrong authority | The same status and identity as at kube-apiserver |
| What Go takes | `\|`, `{`, `^`, `%zz` and `;` in a query, an absolute URL, TLS 1.2 with P-521, other selectors on pods' addresses | As at kube-apiserver |

etcd 3.4.45 and 3.6.9, which keep `Status` for root, were not tried.

## Changed tests

Another model reviewer, who wrote neither them nor their code, compared each with the test that it replaced.

| Test | Verdict |
| --- | --- |
| `a_surge_of_resumes…` | 80 of 300 is right, since rounds now stop at 212. It no longer showed that older watchers move too, and does again |
| The model of surges | Looser: it had no burst of new clients, and no lengths of rounds. Both have unit tests again. With 1,500 nodes, a restart of all caches is held to 1.25 again. One outage needs the 1.3: [a seed stays at 1.27](moving-watchers.md) |
| `stalled_watchers_cost_little_memory…` | Stricter. It has the same bounds, and a freeze |
| `caches_follow_a_store_whose_members…` | Stricter. It no longer waits for the caches before the removal |
| `a_mistyped_prefix…` | For two prefixes a full cache's `/readyz` need not fail, because its etcd port now serves them. The next test requires that it pass. The 429 is checked as before |
| Those for `a_read_that_cannot_be_reviewed…` | As strict on what is still promised: memory never answers such a read. The check of `Retry-After` was lost, and is back |
| `check` of shown versions | Stricter. It compares the state at every revision, and allows a stand-in only for equal stored values |
| `read` in the stories of a watch | Looser: it took either kind of read. A new story says which watch gets which |
| `a_later_format_is_refused…` | As strict |

Three failures had been seen once each.

- **No list got a 200** in `lists_that_wait_their_turn…`. Giving the cache 60 ms in every 0.5 to 2 s brought that back in three runs of three: the client
  hung up on a ping that was 5 s late. The scheduler is not at fault, but nothing bounds the requests in one turn of a connection, and there were 10,000. With a client that
  waits for its pings, the same three runs pass. The first failure named no answers, so this is its likely cause. The test now names them.
- **A killed kube-apiserver seemed to run on.** It had been reaped by the test's end, and the machine's 32,768 process numbers came round within minutes, so another
  process probably got its number. The harness now signals the process itself.
- **A resume got 410.** One more way to that was closed, and [the cause is still not proven](restart-in-front-of-kubernetes.md#what-starved-runs-showed).

## Left as it is

- After a deletion of 400,000 keys, lists are refused for twice a plain watcher's time, and a resume from 19,000 revisions back can delay
  etcd's writes. [sparing-etcd](sparing-etcd.md) has both.
- A cache that is frozen or cut off while all the members that it knows are replaced must be restarted with new addresses.
- Requests whose readers wait can hold 16 MiB of a connection, and its other requests then wait too.
