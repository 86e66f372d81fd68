# The old history is served while the founder's disk is missing

Status: fixed.

**Found by** the fix for [a founder that started once without its disk](founder_started_once_without_its_disk.md), of which this is the rest.

**How it showed.** Members 2 and 3 were down. 1 was overruled and confirmed a write. All three started, 1 without its volume, and served the old history without that write.

**Cause.** An empty member's report let the others recover, although its missing disk held an overrule of their history.

**Fix.** An empty voter sends no report unless a majority runs without it, or the operator has run `tidemark member disk-lost`. [The rule](../orders.md) has the argument, and what an overrule still rests on.

**Test.** `missing_data::the_old_history_does_not_serve_while_the_overruled_members_volume_is_missing` failed without the fix. The script is `bugs/scripts/founders_disk_is_missing.py`.

**Cost.** One command when a disk is lost while the others have no majority.

**Tried and failed.** Nothing.
