# Writes at a cut-off cache failed after 10, 21, 31, 42 and 52 s

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** With the store frozen, five writes at a cache were answered one after the other, 10.5 s apart.

**Cause.** tonic's channel dials once for each queued call, in turn, and nothing bounded an attempt that had not been sent.

**Fix.** A request's body can be taken back until a connection begins to send it. An attempt that is unsent after 1 s, then 2 s and so on, is taken back, and counts as one that had no effect. One that was sent is never repeated.

**Test.** `etcd_api::passed_on::writes_that_wait_for_a_connection_do_not_wait_for_each_other` hung without the fix. It also checks that no refused write is sent later. The script is `bugs/scripts/writes_queue_behind_dials.py`.

**Cost.** Where a dial takes over 1 s, a call with a connection of its own dials more than once.

**Tried and failed.** Nothing.
