# A watch that kube-apiserver never began to answer stayed with it

Status: fixed.

**Found by** reading, after [a restart of all caches at full size](../where-the-time-goes.md#a-machines-return) in which 171 of 20,000 nodes lacked one watch for two minutes.
They were fresh just after the caches lost their connections to a kube-apiserver that had been cut off shortly before. That run kept no record of single informers, so this cause is likely, but not shown.

**Cause.** A starting cache forwards a streamed list of one object after half a second. Such a watch returns to memory after a few seconds, but only the relay of its events saw to that.
Until the answer began, the watch waited for as long as its server answered the cache's checks. It also held one of its kind's 32 turns, and six caches have 192. No answer was wrong.

**Fix.** From 3 s on, a watch that is still unanswered looks whether memory could serve it, as an answered one does. It then gets 429, and its client asks again.

**Test.** `a_watch_that_kube_apiserver_never_begins_to_answer_returns_to_memory_too`.
