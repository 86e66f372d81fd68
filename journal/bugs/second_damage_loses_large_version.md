# A large object that is damaged twice fails all readers of its collection

Status: fixed.

**Found by** a model that read the fixed entries for what they left. [The fix for tiny writes](tiny_writes_empty_history.md) brought it, and 0.4.0 does not have it.

**How it showed.** A config map of 20 KB was overwritten twice with a few bytes of text. After a compaction a cache started, and answered a list of another config map, by its label, with a 500.

**Cause.** Except among pods, the store does not hand a last good version of over 16 KiB on to a value of under a quarter of its size.

**Fix.** The store [refuses such a value](../refusing-damage.md), so the object stays.

**Test.** `a_damaged_value_is_refused_on_every_way_in_and_changes_nothing` in `crates/tidemark/tests/cluster/store/damaged_values.rs`, and the script.

**Cost.** The store refuses a put that etcd takes.

**Tried and failed,** before that. No change was built. The store knows no collections. To it, an object that is damaged again and again looks like a plain key that once held JSON and is now a counter. Keeping the version brings the earlier bug back, unless the history counts a shared version only once.
