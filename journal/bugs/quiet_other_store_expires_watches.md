# In a quiet store that is not the cache's, watches from new lists get 410 after a write of several keys

Status: open.

Write any object of that store. No answer is wrong.

**Found by** the author of [the count for other stores](uncounted_resume_in_other_store.md), whose cost it is.

**How it showed.** `--etcd-servers-overrides` moved config maps, and one `etcdctl del --prefix` deleted three. Three of three watches from new lists then got 410. Informers list again until that store's next write.

**Cause.** A client that has listed at that revision sends the same request as one whose watch broke after the first deletion. The second must get 410, or it keeps two objects that are gone.
In its own store the cache then makes a new revision, and for events it writes an event. In any other store it has nothing that it may write.

**Test.** `bugs/scripts/quiet_other_store_expires_watches.py`, which is expected to fail.

**Tried and failed.** Nothing was built. [Replaying that revision, or marking a list's revision](../counting-a-resume.md), would send deletions twice or break the form of revisions.
Remembering who has listed would rest a right answer on what a connection did before.
