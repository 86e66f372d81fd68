# A limit on bytes burned cores

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Limiting 6,000 watchers from 27 to 15 MB/s takes the cache from 0.25 cores to 3.5 to 4.75. The limit is also shared unevenly: with 8,000 watchers, 5,397 got nothing in 5 s while others got 77 KB. It takes an operator's documented step (the example of docs/clients.md: a shared `bytes-per-second` for an add-on on every node).

**Cause,** with the lines of e512f444. crates/cache/src/http/transfers.rs:292 (`poll_limit`) has every paused answer wake at the moment when the shared debt is paid (crates/clients/src/meter.rs, `pause`). One or two send, and all others take the bucket's lock and sleep again. So each chunk costs a wake-up of every waiting answer, outside the scheduler's turns.

**The same mistake elsewhere.** crates/etcd/src/grpc/writer.rs:189, by reading.

**Fix.** Paused answers stand in one line for each rate. Only the first sleeps until the debt is paid. It then pays for its chunk, and the next takes its place.

**Test.** `paused_answers_go_on_in_the_order_in_which_they_asked` in `crates/clients/src/limits/mod.rs`, which uses the new interface and so never ran on the old code, and the script.

**Cost.** A paused answer holds its next chunk and a small task.

**Tried and failed.** Only by reasoning: giving each answer a time of its own. A client that leaves would leave a hole in the line, and clients that time out and return would make it grow without end.
