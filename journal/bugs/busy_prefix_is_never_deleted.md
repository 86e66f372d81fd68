# After the upgrade, `delete --prefix` fails while its objects are being written

Status: open.

**Found by** a model tester of the operator's tools and upgrades. 0.6.0 does not have it.

**How it showed.** Clients wrote leases without finalizers to three members, about 3,000 times a second. `tidemark delete --prefix` on loopback failed in 4 of 4 runs, with "others keep writing these keys". From 25 ms away, 300 writes a second were enough. The command of 0.6.0 succeeds. [The manual](../../docs/own-platform.md#tidemark-put-and-delete) and the changelog name only finalizers and unreadable values as reasons for a refusal. The advice, `--force`, also skips finalizers.

**Cause.** `delete_all` (`crates/tidemark/src/objects.rs:106`) needs a gap in the writes as long as a read and a commit, and gives up after 100 tries. [The fix that added this](prefix_delete_skips_finalizer.md) notes the cost, but the changelog gives no step.

**Fix.** None. The changelog now gives a step. The program is unchanged, since the condition keeps a confirmed finalizer from being skipped.

**Tried and failed.** Only by reasoning. A transaction cannot look inside values, so it can only demand that none has changed. To delete key by key would give up the single revision, and leave a part deleted if a finalizer turned up.

**Test.** `bugs/scripts/busy_prefix_is_never_deleted.py`, which is expected to fail.

**Cost.** Stop the writers first, or accept that `--force` looks for no finalizers.
