# An exported store went on confirming renewals

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** A client that nobody had stopped renewed its lease at the source, and noticed nothing while its key expired in etcd.

**Cause.** The [read-only store](move_misses_later_write.md) did not count a renewal as a write.

**Fix.** It does. No lease counts down meanwhile, and each starts afresh if the alarm is lowered.

**Test.** `an_exported_store_refuses_writes_at_every_member_and_its_backup_does_not`, and `bugs/scripts/exported_store_renews_leases.py`.

**Cost.** None.

**What is left.** An etcd that was imported still answers renewals under its alarm, and has no call that stops them. That breaks no promise. The manual has the operator cut every writer off before the import and stop etcd after it. The alarm is a safeguard for a client that was forgotten all the same, and promises only that it loses no write.
