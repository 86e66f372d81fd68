# A watcher that had left kept its seat

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Such a watcher that closes its connection is not noticed until something is written to it, so it keeps its seat of --max-watches and its file. After 50 had left, a cache with --max-watches 50 still refused everybody 30 s later. In the soaks such connections outlasted their clients by over 75 s. By reading, a quiet watch stays for 30 to 60 min. It takes a rare client (any byte after the request, such as a spare line break, over HTTP/1.0).

**Cause,** with the lines of e512f444. crates/net/src/server.rs:300 gives only HTTP/1.1 streams to `chunked::send`, which watches for the client's close. Others stay with hyper, which does not read the socket while its buffer holds unread bytes, so `Socket::unless_dead` never runs either.

**The same mistake elsewhere.** In front of kube-apiserver, forwarded watches over HTTP/1.1 too (seen: 8 of 8 stayed in CLOSE-WAIT), with their streams at kube-apiserver.

**Fix.** While hyper is not reading a connection, the port asks the kernel every 4 s whether the client has closed it (`crates/net/src/http1_client.rs`).

**Test.** `one_that_sent_a_byte_too_many_and_left_is_noticed` in `crates/net/tests/http1_clients.rs`, and the script.

**Cost.** A timer on those connections only.
