# Chained cache skips events after apply

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A watch of pods skips 229 of 1,000 events with no error, and an exact list holds 229 pods that did not exist yet. It stays so in that cache's window. It takes a rare coincidence: `collections apply` mends a damaged value, and a chained cache fetches the same past just before and just after.

**Cause,** with the lines of e512f444. crates/etcd/src/refill/changes.rs:99-120 names a shared frame by its number, but cuts by `encoded_len`, which counts a damaged value's note (crates/kv/src/block.rs:122). The apply removes the note in the same era, so the new cutting has one block less, and the lingering frames of the old one are sent. crates/mirror/src/upstream/source.rs:83 never compares `Block::count` with what it read.

**The same mistake elsewhere.** `Contents::Records` frames outlive the apply too: the chained cache refilled with the old note (seen in its byte count; no wrong answer seen).

**Fix.** A shared frame is named by the positions of its first and last event, and no longer by its number. So it holds the same events however the others are cut. A reader also refuses a block that holds another number of records than it announces.

**Test.** `blocks_of_one_name_hold_the_same_events_with_a_note_and_without` in `crates/etcd/src/refill/changes.rs`, and `bugs/scripts/chained_cache_skips_events_after_apply.py`.

**Cost.** None.
