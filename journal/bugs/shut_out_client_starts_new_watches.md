# A client that was shut out started new watches on an open stream

Status: fixed.

**Found by** a model tester of certificates and guards.

**How it showed.** After its authority left `--ca`, a client created a watch of all secrets on a stream that it had opened before, and read a secret that was written later.

**Cause.** A certificate was judged at each HTTP request. A request to create a watch is only a message inside one.

**Fix.** The reader of gRPC streams judges the certificate at each message: watches, slice joins and renewals. A refusal ends the stream with `Unavailable`, so a client with a renewed certificate resumes. A stream on which the client sends nothing goes on.

**Test.** `etcd_api::stream_requests::a_client_whose_authority_is_removed_keeps_its_watches_and_starts_no_more` failed without the fix. The script is `bugs/scripts/shut_out_client_starts_new_watches.py`.

**Cost.** A look at the cached verdict for each message. A client whose certificate has expired reconnects at its next renewal or progress request.

**Tried and failed.** Nothing.
