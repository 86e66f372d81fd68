# `status` misses a member whose URL leads to another server

Status: fixed.

**Found by** a model tester of the latest fixes. 0.4.0 has it too.

**How it showed.** A member was added under another name of the first member's address, or with a cache's etcd port. `status` showed the first member twice, printed no problem, and exited with 0.

**Cause.** `store_rows` in `crates/tidemark/src/status.rs` asked each listed member's URL, and made a row of whoever answered. It never checked that every listed id had answered.

**Fix.** A listed member that nobody has answered as gets a row that is not ready, unless its URL shows a problem already.

**Test.** `cli::status_fails_for_a_member_whose_url_leads_to_another_server` failed without the fix. The script is `bugs/scripts/status_misses_unstarted_member.py`.

**Cost.** None.

**Tried and failed.** Nothing.
