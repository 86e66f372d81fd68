# Departed watcher keeps its seat

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** Such a watcher that closes its connection is not noticed until something is written to it, so it keeps its seat of --max-watches and its file. After 50 had left, a cache with --max-watches 50 still refused everybody 30 s later. In the soaks such connections outlasted their clients by over 75 s. By reading, a quiet watch stays for 30 to 60 min. It takes a rare client (any byte after the request, such as a spare line break, over HTTP/1.0).

**Cause,** with the lines of e512f444. crates/net/src/server.rs:300 gives only HTTP/1.1 streams to `chunked::send`, which watches for the client's close. Others stay with hyper, which does not read the socket while its buffer holds unread bytes, so `Socket::unless_dead` never runs either.

**The same mistake elsewhere.** In front of kube-apiserver, forwarded watches over HTTP/1.1 too (seen: 8 of 8 stayed in CLOSE-WAIT), with their streams at kube-apiserver.

**Fix.** None has been tried.

**Test.** `bugs/scripts/departed_watcher_keeps_its_seat.py`, which is expected to fail.
