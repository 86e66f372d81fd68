# An overrule took a member that refused its certificate for gone

Status: fixed.

**Found by** a model tester, by reading.

**How it showed.** With a wrong role in one member's certificate, the overrule succeeded beside a running member whose log it had never seen.

**Cause.** Every failed question but "loading" counted as no answer.

**Fix.** A failure of TLS, or a refusal of rights, at a member's URL refuses the overrule.

**Test.** `store::overrules::a_member_that_fails_on_certificates_is_not_taken_for_gone` in `crates/tidemark/tests/cluster` failed without the fix. There is no script.

**Cost.** If another server has taken a lost member's address, the operator must first give that member another URL in `--members`.

**Tried and failed.** Nothing.
