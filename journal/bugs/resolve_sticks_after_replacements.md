# After an overrule and the replacement of both lost members, keeping the old history with `tidemark resolve` stops the whole store

Status: fixed.

**Found by** a model tester of the operator's commands.

**How it showed.** Two of three members crashed with a write that the third lacked. The operator overruled on the third and replaced both, as the manual says. The two
machines then booted and paused, and the operator ran the `resolve --keep --discard` that they print. The three serving members paused, but the overruled one
never joined the kept history, whose members waited for it. So none of five running members served. The command failed, and advised the same command,
which failed again. The manual says that a discarded history's members give up their data for the kept one. It showed in 4 of 4 runs, and not if only one
member was replaced, or if the two had only been frozen. A second overrule, on the kept history, brought that back.

**Cause.** A member ignored peers that it had removed, unless they trusted their disks. The kept history's members could trust theirs only once it had joined them.

**Fix.** A process with the order to join a history listens to that history's members.

**Test.** `resolving::a_member_joins_the_kept_history_although_it_has_removed_all_its_members`. The script is `bugs/scripts/resolve_sticks_after_replacements.py`.

**Cost.** None.

**Tried and failed.** Nothing.
