# A fork's list of members removed the real ones

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** A former sole voter came back from an old disk, took 100 writes and was given a member. Both healthy members exited as removed.

**Cause.** Memberships were compared by their index alone.

**Fix.** A membership names its ancestors, and a member acts only on one that descends from its own. See [forks](../recovery.md#forks).

**Test.** `forks::a_forks_list_of_members_removes_nobody` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/fork_removes_real_members.py`.

**Cost.** Up to about 500 bytes more in a membership, and so in each report.

**Tried and failed.** Nothing.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). The other test stays.
