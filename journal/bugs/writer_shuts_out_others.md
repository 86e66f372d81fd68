# One runaway writer shut the others out

Status: fixed.

**Found by** a model tester of floods.

**How it showed.** With 20,000 puts in flight from one certificate, 42 to 85% of another's writes were refused.

**Cause.** A member bounded its waiting writes without knowing whose they were.

**Fix.** Raft gets 8 MiB at a time, and the rest wait by flow. A cache queues the writes that it passes on in the same way, and names their flows. See [fair-queue](../fair-queue.md).

**Test.** `bugs/scripts/writer_shuts_out_others.py`, and `a_runaway_writer_neither_shuts_out_another_nor_keeps_it_waiting` in `crates/store`.

**Cost.** A member commits at most 8 MiB of its own clients' writes in each round of Raft.

**Tried and failed.** The runaway also made a member count as sick, which then refused 2 to 3.5% of the others' writes. It now refuses only the client that sends most (`crates/store/src/loudest.rs`).
