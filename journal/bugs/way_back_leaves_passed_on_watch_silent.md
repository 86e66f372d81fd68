# After the way back from an import, a passed-on watch stayed silent

Status: fixed.

**Found by** a model tester of [the fix for needless 410s there](way_back_from_import_expires_resumes.md). That fix had brought the bug back.

**How it showed.** In front of kube-apiserver, a client listed events while the cache followed the imported store. After the way back to etcd it resumed from that revision. The watch stayed open, with neither an error nor the next event.

**Cause.** The cache refused a passed-on resume only if etcd might use its revision again. The store's revisions no longer counted as such, and kube-apiserver waits for a revision that etcd has not reached.

**Fix.** After any replaced history, the cache also refuses [every revision that etcd has not reached](passed_on_reads_cross_noticed_restore.md).

**Test.** Those of that entry, and `bugs/scripts/way_back_leaves_passed_on_watch_silent.py`.

**Cost.** None of its own.

**Tried and failed.** Nothing.
