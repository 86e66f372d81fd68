# Behind HAProxy in `mode http`, a write can take effect twice

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises. 0.4.0 has it too.

**How it showed.** A cache reached three members through HAProxy 2.6, and one member at a time was killed. Of 19,082 confirmed puts, each of a new key, 9 had version 2. With `mode tcp` none had.

**Cause.** HTTP/2 says that a stream which is reset with `REFUSED_STREAM` was not processed, so the cache sent such a write again.
HAProxy also gives that reset when its server dies after the request was forwarded. With no cache, it gave it for 68 puts, of which 10 had been applied.

**Fix.** A reset proves nothing, and the write's outcome is [unknown](../upstream-calls.md). Tidemark's servers used that reset for a caller whose certificate has been replaced. They now refuse their own processes with a status.

**What remains.** gRPC's Go library resends after that reset too, whatever its retry policy. So a client that itself dials such a proxy can still write twice: 15 of about 14,000 writes did in a run with 193 faults, and the library had resent each. [A later fix](proxy_makes_client_write_twice.md) closed that.

**Test.** `outcomes::a_reset_stream_proves_nothing`, and `bugs/scripts/proxy_refusal_repeats_write.py`.

**Cost.** Behind such a proxy, a few more writes fail when a member dies.

**Tried and failed.** The same change was built for 0.5.0 and not kept, because members of 0.4.0 had no other way to refuse.
