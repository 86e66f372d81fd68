# One stale client made every informer of its kind list again

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** After a restart of the cache, one resume from a compacted revision made 20 of 20 recent ones get 410.

**Cause.** The mirror fetches nothing for a revision that is too old. The kind took the mirror's unchanged floor for the store's limit, for good.

**Fix.** It asks again for the oldest revision that the mirror can still fetch.

**Test.** `TestGatewayResumesWhatEtcdStillHasAfterAClientAskedForMore` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/one_old_resume_expires_all.py`.

**Cost.** One stale client has the kind's past fetched as far back as the store has it, once.

**Tried and failed.** Nothing.
