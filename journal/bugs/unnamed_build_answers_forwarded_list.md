# An informer kept the defaults of a kube-apiserver that ended at once, or shared its address

Status: fixed.

**Found by** reading, as the rest of [an earlier fix](forwarded_list_keeps_unrecorded_defaults.md).

**How it showed.** A canary kube-apiserver answered one forwarded list, and was taken back. The informer resumed with no 410, and kept a default that no server showed.
That happened if the canary or the cache was killed just after the answer, and if a balancer led only the caller's connection to the canary. Each of the script's four cases showed it in its one run.

**Cause.** The cache recorded a build only after the answer had gone out, and asked for it on a connection of its own.

**Fix.** A forwarded list or watch goes to its client only once the record of defaults has the build at the end of *that connection*. Otherwise the client gets 429 within 5 s.
WebSockets, which had been left out, are covered too.

| The caller has | How the cache learns the process, before the first such read on a connection |
| --- | --- |
| A certificate, or the cache has a token | It asks for `/metrics/slis` there, which names the run |
| A token | The connection shows no certificate, so the cache gets `/version` and `/api` with that token. It dials until one of its own connections gets the same pages |
| Neither | It takes the process of its own connection to that address |

**Test.** `crates/gateway/tests/gateway/forwarded_lists.rs`, and `bugs/scripts/unnamed_build_answers_forwarded_list.py`.

**Cost.** One or two small requests on each connection, and one probe of etcd for each forwarded list. The first such list after a start of kube-apiserver waits for its gates. We did not time these.

**What is left** is [what kube-apiserver does with no cache](full_etcd_leaves_build_unrecorded.md).

**Rejected.** Forwarding a token's reads as the front proxy would name every process exactly. But kube-apiserver would then no longer see the token, and a mistake there would let somebody in.
