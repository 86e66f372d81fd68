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
They are now swept out. That has no test.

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

## Left as it is

- After a deletion of 400,000 keys, lists are refused for twice a plain watcher's time, and a resume from 19,000 revisions back can delay
  etcd's writes. [sparing-etcd](sparing-etcd.md) has both.
- A cache that is frozen or cut off while all the members that it knows are replaced must be restarted with new addresses.
- Requests whose readers wait can hold 16 MiB of a connection, and its other requests then wait too.
