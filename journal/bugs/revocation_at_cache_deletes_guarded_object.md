# Revocation at cache deletes guarded object

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A writer that is not among the `writers` deletes a confirmed object by revoking its lease (142 of 300 tries in the first run). It takes plain use by two writers at the same moment, in front of etcd (the revoker has the permission for secrets).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:55 looks first and revokes afterwards.

**Fix.** None has been tried.

**Test.** `bugs/scripts/revocation_at_cache_deletes_guarded_object.py`, which is expected to fail.
