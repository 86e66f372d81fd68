# A Python watcher that worked steadily was dropped as stalled

Status: fixed.

**Found by** a model tester of stock clients.

**How it showed.** Python's `Watch.stream` took 2 s for each of 3,000 config maps, and was cut off inside its initial state. From kube-apiserver it gets them all.

**Cause.** A cache sees a reader's progress only when the buffers between them take another chunk. They hold hundreds of kilobytes, which lasts minutes at 2 KB/s, and a watch had 30 or 60 s.
On a cache of its own, the kernel's limit of 50 s would have ended it too.

**Fix.** A watch may be unread for 10 minutes, and the kernel's limit follows for that connection. No shorter wait can tell such a reader from a stalled one. A stalled watcher still goes at once when it costs
others something: if its class is full, or its snapshot keeps too much alive.

**Test.** `an_unread_watch_is_kept_far_longer_than_a_list_unless_the_flags_say_otherwise` in `crates/cache`. The script is `bugs/scripts/steady_python_watcher_is_dropped.py`.

**Cost.** A stalled watcher on HTTP/1.1 keeps its connection and its chunk for 10 minutes. One on HTTP/2 always kept them.

**Tried and failed.** Nothing.
