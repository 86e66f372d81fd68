# Move leaves late write behind

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** The manual says to copy the objects, and then to stop the writers. A write between the two is missing after `move`, which says only "moved". It takes an operator's documented steps, in the manual's order.

**Cause,** with the lines of e512f444. That sentence; and crates/tidemark/src/collections.rs (`move_clients`) compares nothing.

**Fix.** `collections move` compares every key and value under the two prefixes, and refuses unless they are equal. It compares them again at the revision of the move, and fails with the names of any keys that were written meanwhile. `--allow-differences` skips both. The manual now stops the writers first. A program that goes on writing the old prefix over etcd v3 after the move is not stopped.

**Test.** `a_move_is_refused_until_the_copy_is_exact` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, `a_move_names_a_key_that_was_written_while_it_ran` beside it, and `bugs/scripts/move_leaves_late_write_behind.py`.

**Cost.** A move reads both prefixes twice.

**Not chosen.** Comparing only revisions would pass a copy that was read before the late write and stored after it, and would miss a late deletion.
