# A standalone cache ignored impersonation on reads

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** A standalone cache ignores `Impersonate-User` on gets, lists and watches, so `kubectl --as dashboard get secret db` with the administrator's certificate shows a secret that `dashboard` gets 403 for. A dashboard or login proxy that impersonates gives every user its own right to read. It takes plain use.

**Cause,** with the lines of e512f444. crates/cache/src/http/stages.rs:104 authorizes the certificate alone. The header is looked at only in http/write/mod.rs:231 ("To ignore it would be to write with more rights than the client meant to") and write/reviews.rs:50.

**The same mistake elsewhere.** An edge does the same (seen by hand). In front of kube-apiserver it is right (403).

**Fix.** One check before routing refuses every request with an `Impersonate-*` header, with 403. The checks of writes and of reviews are gone.

**Test.** `no_request_is_served_that_asks_to_act_as_another`.

**Cost.** A look at each request's header names. `kubectl --as` fails on reads too.

**What failed.** Nothing.
