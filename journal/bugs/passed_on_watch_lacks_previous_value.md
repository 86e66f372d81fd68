# A watch that was passed on to etcd could lack `prev_kv`

Status: fixed.

**Found by** a model tester of the etcd API, who saw it once.

**How it showed.** A watch with `prev_kv`, of a key outside `--prefix`, started at etcd's compacted revision. Its first event changed a key and had no previous value.

**Cause.** etcd leaves `prev_kv` out when it has compacted that version. The relay passed such events on.

**Fix.** The relay cancels the watch as compacted, at the revision after that event (`crates/etcd/src/watch/relay.rs`).

**Test.** `TestAWatchThatIsPassedOnToEtcdNeverLacksAPreviousValue` in `compat/suite`, on real processes. There is no script.

**Cost.** Such a watcher lists again.
