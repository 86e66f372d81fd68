# Restored disk forks with retired members

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** After a restore and the replacement of b and c, member a on a copy of its restored disk, with wiped b and c on their old flags, confirms a put that the cluster never gets. Only one of the present voters has an old disk, and no removed member starts from a copy. It takes a rare coincidence: one old disk, old flags on three machines, and the others cut off.

**Cause.** The only voter of a restored cluster led as soon as its learners answered. Wiped machines with their old flags answer just as new ones do.

**Fix.** An only voter leads only after `tidemark found --from-disk` to that very process, or its own overrule. [The rule](../orders.md) has the argument.

**Test.** `orders::a_copy_of_a_restored_disk_leads_no_empty_members`. The script is `bugs/scripts/restored_disk_forks_with_retired_members.py`.

**Cost.** One command after the restore or import of a cluster, and after a restart of an overruled member that has no second voter yet.

**Tried and failed.** Nothing.
