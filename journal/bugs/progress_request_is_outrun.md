# Progress request is outrun

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** In front of etcd, a progress request has no answer 5 s after it became true, while 12,000 events come (8.7 s in another run). On the own store it was at most 0.9 s late. It takes plain use: one stream with a busy forwarded watch and a watch from the future.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/notify.rs:52 and progress.rs `holds_back_relays`: relays run on during `AwaitingHead`, so they are ahead of the head each time that it is reached.

**Fix.** Once the awaited head is reached, the request begins again: relays pause, and the cache passes a barrier. Its head is then at least as far as each relay.

**Test.** `only_a_wait_during_which_relays_have_run_on_makes_a_request_begin_again` in `crates/etcd/src/watch/progress.rs`. The script is `bugs/scripts/progress_request_is_outrun.py`.

**Cost.** One more barrier for such a request.

**What failed.** Nothing.
