# A restart in front of a full etcd empties the witness

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** A cache was restarted while etcd was at its quota. After a rollback and another restart, a compare with a lost revision replaced a confirmed write.

**Cause.** A starting cache dropped its earlier evidence, and counted on a new note, which etcd refused.

**Fix.** It keeps the last puts and deletions of a witness that etcd has confirmed.

**Test.** `bugs/scripts/full_etcd_empties_witness.py`.
