# A stalled watch ended at its deadline inside a revision, and with no bookmark

Status: fixed.

**Found by** a model, by reading. [The last check of 0.7.0](../last-check-of-0.7.0.md) had seen the missing bookmark.

**How it showed.** In front of kube-apiserver, a client read nothing until 5 s after its watch's timeout. The watch then ended cleanly after 39 of a transaction's 60 events, and the resume got 410.

**Cause.** A watch that is 2 s past its deadline [must not be sent later events](watch_outlives_apiservers_timeout.md), so it ended wherever it stood.

**The same mistake elsewhere.** A watch that had to leave during a backlog ended after one chunk, even at a revision of several events, if it took no bookmarks or its cache was sending all watchers away. A stop and a hand-off look for a resume point first. A certificate's expiry resets the connection, which is no clean end. An evacuation that has taken the window away cannot read on, but never ends inside a revision.

**Fix.** The limit is now a revision: the newest that the watch was reading towards before it became overdue. Up to there it reads on until its client can resume, and ends with a bookmark. A watch that leaves during a backlog does the same.

**Test.** The last three stories in `crates/cache/src/http/watch/lifecycle/tests.rs`, and the script, which also checks that no later object is sent.

**Cost.** An overdue watch can send the rest of a revision, and a few more.
