# Restarted cache refuses recent resume

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** In front of etcd, a lone watcher gets 410 from a restarted cache after 21,000 writes, though etcd still serves that resume. It takes a restart of a cache.

**Cause,** with the lines of e512f444. A restarted cache goes back only 20,000 revisions for each waiting watch.

**Why it stays.** etcd reads every later revision for such a watch, under the lock that its writes need, [even for a watch of one key](../long-outages-on-etcd.md). To serve the resume would let one client delay all writes, which `TestAResumeFromFarBackOnEtcdIsTooOldAndSpoilsNoOther` forbids for this very case. A higher limit would only move the bug. Nothing was built.

**Test.** `bugs/scripts/restarted_cache_refuses_recent_resume.py`, which is expected to fail.
