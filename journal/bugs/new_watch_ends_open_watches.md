# A new watch at a member without a leader ended its client's other watches

Status: fixed.

**Found by** a model tester of locks, writes and watches over etcd v3.

**How it showed.** Two of three members were paused for 7 s, and a client at the third added a watch to its stream. The stream ended, in 3 of 3 runs, although [the manual](../../docs/etcd-api.md#watches) says that only of streams with `hasleader`. The changelog says that clients retry. In one run each, Python's `etcd3` gave up its open watch for good, and Go's client resumed a quiet watch from before a compaction, which was then cancelled as compacted. An open watch of quiet keys is promised not to be cancelled for its age.

The open watch goes on at etcd, without the new watch, and in a build from before [members passed a barrier](watch_at_lagging_member_starts_early.md). It also went on in one run that paused only the leader.

**Cause.** A watch with no start revision needs a barrier (`crates/etcd/src/watch/create.rs:56`), and `handle` ends the whole stream if that fails (`crates/etcd/src/watch/mod.rs:165`). Without `hasleader`, it could wait for a leader instead.

**Fix.** The new watch waits for a leader, unless its stream has `hasleader`. The stream still ends when the member stops or stalls.

**Test.** `etcd_api::forwarded::a_new_watch_at_a_member_without_a_leader_ends_no_other`, and the script.

**Cost.** The stream's later requests wait too.
