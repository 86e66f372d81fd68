# The manual did not say that a learner's successor votes if a server of 0.4.0 answers

Status: no bug in the program. The manual is corrected.

**Found by** a model tester of the latest fixes. The fault was in the manual and the changelog, and no release has it.

**How it showed.** With members of 0.4.0, this release's `member replace` gave a learner's successor a vote, with no warning. Both pages said without a condition that it stays a learner. It had, until [the command began to read `staysLearner`](replace_after_overrule_gives_no_vote.md).

**Cause.** A server of 0.4.0 does not send that field, and lists a learner for good just like a member that is about to vote.

**Fix.** Both pages state the condition, and the manual names the two commands that keep a learner. The program is unchanged, and breaks no released promise. The manual of 0.4.0 calls `member replace` "a removal, then an addition", and an added member votes once it has caught up. That release's own command does the same with these members.

**Test.** None, since only text changed. The tester's script needs a build of 0.4.0 and expects the sentence without its condition, so it is not kept.

**Cost.** An operator who replaces a learner through a server of 0.4.0 gets one more voter, as before the upgrade.

**Tried and failed.** Nothing was built. A refusal would also stop the replacement of a member that has yet to get its vote, which works with 0.4.0's command.
