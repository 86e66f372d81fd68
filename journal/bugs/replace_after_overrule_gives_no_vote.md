# After an overrule, `member replace` left the store with one voter

Status: fixed.

**Found by** a model tester of the operator's tools. [An earlier fix](small_operator_faults.md) had brought it, and no release has it.

**How it showed.** Two of three voters were lost, the third was overruled, and the two were replaced. Their successors stayed learners, while `tidemark status` succeeded. When the one voter died, the store took no write.

**Cause.** etcd's member list shows a member that has yet to get its vote as a learner. The command took any such member with a name for one that was meant to stay so.

**Fix.** The list has a further field, `staysLearner`, which etcd's clients ignore. Only a member that has it is replaced by a learner.

**Test.** `a_voter_that_an_overrule_has_left_without_its_vote_is_replaced_by_a_voter` in `crates/tidemark/tests/cluster/store/membership.rs`, and `bugs/scripts/replace_after_overrule_gives_no_vote.py`.

**Cost.** A server of 0.4.0 lacks the field, so through one every successor votes, as it did in that release ([more](old_members_replace_learner_with_voter.md)).

**Tried and failed.** Nothing.
