# A backup could come from a stray at one of its addresses

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** One of three `--endpoints` had come back as an empty cluster of its own. `backup --overwrite` exited 0 and, at random, replaced the good file with an empty one. Every client command chose its server with the same code.

**Cause.** The first address that answered a read was used.

**Fix.** A command uses the cluster that most addresses name, which a member without a leader can do too. Without a majority it waits for all, and fails if they name more than one. If most are silent, `backup`, `import` and `export` also require that the cluster which answers has more than half as many members as there are addresses.

**Test.** `crates/tidemark/tests/cluster/store/stray_endpoints.rs`.

**Cost.** One more call to each address. With one of two addresses frozen, a command waits 5 s, where a tester measured 0.05 s for `get` in 0.4.0.

**Tried and failed.** For `put`, `get` and `member`, a stray beside silent addresses looks the same as the one cache or member that is left, and was still used. [A later fix](import_takes_stray_etcd.md) tells them apart for `put`, `get`, `delete` and `watch`.
