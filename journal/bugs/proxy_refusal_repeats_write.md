# Behind HAProxy in `mode http`, a write can take effect twice

Status: open.

**Found by** a model tester who checked a record of clients' requests against the promises. 0.4.0 has it too.

**How it showed.** A cache reached three members through HAProxy 2.6, and one member at a time was killed. Of 19,082 confirmed puts, each of a new key, 9 had version 2. With `mode tcp` none had.

**Cause.** HTTP/2 says that a stream which is reset with `REFUSED_STREAM` was not processed, so the cache sends such a write again (`never_arrived` in `crates/etcd/src/unsent.rs`).
HAProxy also gives that reset when its server dies after the request was forwarded. With no cache, it gave it for 68 puts, of which 10 had been applied.

**Test.** `bugs/scripts/proxy_refusal_repeats_write.py`. It is a race, so it is marked `sometimes`.

**Tried and failed.** Built and run: the cache no longer took `REFUSED_STREAM` for proof. The script then passed twice. It was not kept, because by reading it would fail writes where nothing is wrong:
Tidemark's own servers give that reset on a connection that is closing, or whose certificate has been replaced, and count on the repeat. The reset looks the same from them and from HAProxy.
They would first need another way to refuse, which members of 0.4.0 lack.
