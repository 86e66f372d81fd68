# A rollback in one of the witness's blind spots lets a lost revision pass a compare

Status: open.

It is narrowed. Of the script's cases, `compacted` and `far` are fixed, and `stateless` and `disk` cannot be.

**Found by** a model tester of 0.8.0.

**How it showed.** A cache confirmed a write and saw three more. etcd started from an older disk, and gave that revision to another version. The restarted cache passed a compare with it.

**Cause.** The witness kept only the last three puts. Those were of busy keys, which both histories had written alike or again, and etcd could not replay the rest.

**What was done.** It now keeps puts of twelve different keys: the last three, and others ever further back. That costs nine more reads at a start. It still misses a loss if etcd has compacted, and each of those keys was written or deleted after its recorded revision, or is absent.
To miss none, it would need a digest for each lost revision, and a pass over all of etcd's keys before any verdict. That was not built.

**Why the rest has no fix.** With `--stateless`, or a witness that goes back with etcd's disk, nothing is left that has seen the lost writes. That is [a new cache](new_cache_resumes_across_rollback.md), and its proof holds.

**Test.** `busy_keys_push_no_quiet_one_out_and_older_puts_are_kept_ever_more_thinly`, and `bugs/scripts/rollback_in_witness_blind_spot.py`, which is expected to fail with `stateless`, its default, and `disk`.
