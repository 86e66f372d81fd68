# Small faults of the operator's commands

Status: fixed.

**Found by** model testers of the operator's tools, as leads.

| How it showed | Fix | Test in `crates/tidemark` |
| --- | --- | --- |
| `data-dir = "~/data"` in a settings file made a directory called `~` | `~/` in a path is the home directory. A directory that was made the old way is still used | `a_tilde_is_the_home_directory_in_a_path_and_nowhere_else` |
| `certs --node h9 --secrets` succeeded and granted nothing | It is refused | `a_grant_of_secrets_to_nobody_is_refused` |
| `member replace` gave a learner's successor a vote | It stays a learner. A future voter is listed alike, which took [another fix](replace_after_overrule_gives_no_vote.md) | `a_learner_is_replaced_by_a_learner` |
| An import by a user who may not raise etcd's alarm failed only after the copy | A move first lowers an alarm of no kind, which takes the same right and changes nothing | `a_move_that_may_not_raise_the_alarm_is_refused_before_it_copies` |
| A cache's write of `tidemark_defaults_registry` failed a move, although caches may keep running | It is skipped like the caches' other keys | `the_caches_own_writes_fail_no_move` |

**Cause.** None of these inputs had been thought of.

**Cost.** None.

**Tried and failed.** A Txn that nests more than 50 levels is refused, with a message and with no effect, although the manual listed no such limit. It lists it now. The limit is the protobuf decoder's. Lifting it would let one request exhaust the stack, and would commit commands that members of 0.4.0 cannot read.
