# Passed-on writes escaped every budget while the member was paused

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** While its member was paused, a cache took any number of puts of 2.5 MiB.

**Cause.** A request gave its memory back as soon as it had been encoded for the next server.

**Fix.** It keeps that memory until it is answered.

**Test.** `etcd_api::passed_on::large_writes_that_wait_for_a_paused_member_keep_their_part_of_the_memory` failed without the fix. The script is `bugs/scripts/passed_on_writes_escape_budget.py`.

That test failed in 4 of 50 runs on two crowded cores. It dropped the waiting puts before it counted them, which freed their memory for the next ones. Now it keeps them, and passed 50 of 50.

**Cost.** Each waiting write is held twice, so the 256 MiB for requests can take 512.

**Tried and failed.** Nothing.
