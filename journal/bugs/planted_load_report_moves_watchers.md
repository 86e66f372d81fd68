# Planted load report moves watchers

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** Three puts of `tidemark_load_POOL_/N` make a lone, healthy cache believe in idle peers. Its `/weight` falls from 100% to 13% and stays there, and it ends 20 of 200 watches in 30 s. The keys need no lease. It takes plain use by a writer who means harm, in front of etcd.

**Cause,** with the lines of e512f444. That of `slash_opens_own_keys_to_writers` (crates/kube/src/own_keys.rs:74). crates/mirror/src/peers/keys.rs:100 believes every key in the range. By reading, 64 such keys sort first, and hide all real peers.

**Fix.** Every key that begins with `tidemark_` is guarded, as the manual said. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/planted_load_report_moves_watchers.py`.
