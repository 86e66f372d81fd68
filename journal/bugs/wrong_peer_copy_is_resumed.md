# On a quiet etcd, a client of a rejected copy resumed

Status: fixed.

**Found by** a model tester of the copies between caches, before any release had them.

**How it showed.** A cache takes a wrong copy from another, finds that out, and copies etcd. A client that had listed the wrong copy resumes there with 200, and never learns of the missing pod. It takes a wrong cache, and no write between the list and the finding.

**Cause.** The cache raised its floor to the last revision that it had served, and a floor refuses only earlier ones. We had chosen that so that a new list on an idle etcd would get a revision that can be resumed.

**Fix.** The floor lies above that revision, and the cache [writes the note](restart_forgets_wrong_peer_copy.md), which gives new lists a later one.

**Test.** `a_wrong_copy_from_another_cache_is_found_and_replaced`, and `bugs/scripts/wrong_peer_copy_is_resumed.py`.

**Cost.** One write. While etcd takes none, watches from the newest revision get 410 at that cache.

**What failed.** Raising the floor only once the next copy was there. That still let the client through if etcd stayed idle until then.
