# A watch from a get's revision crosses a change of `--prefix`

Status: open.

List once at each cache that you restart with a new `--prefix`, before it takes clients.

**Found by** a model tester of this release's fixes.

**How it showed.** In a rolling change of `--prefix`, a client got one pod at the restarted cache, which had served no list or watch. It watched that name from the pod's `resourceVersion` at an old cache, and got neither 410 nor `DELETED`, although a list there lacks the pod.

**Cause.** A get neither waits for the record of definitions nor counts as a use, and a cache whose prefix is not its tenant's records nothing until it is used. So [the fix for lists](resume_across_new_prefix.md) is incomplete.

**Tried and failed.** Nothing was tried: it was found just before the release.
