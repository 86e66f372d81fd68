# A write that was refused before its body broke the client's next request

Status: fixed.

**Found by** a model tester who built a platform from the manual. No release had it.

**How it showed.** After a 403, Python's next request failed with `RemoteDisconnected`, in 50 of 50 tries.

**Cause.** Python sends a body after its head. The cache refused the write from the head alone, and hyper closes an HTTP/1.1 connection whose body is unread. The answer did not say so.

**Fix.** A refusal first discards the body, for up to 2 s and 3 MiB. If the body has not ended by then, the answer has `Connection: close`.

**Test.** `a_refusal_before_the_body_keeps_the_connection_or_says_that_it_does_not`, among the cluster tests.
