# An edge refused a kind of another group that is called `secrets`

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** One owner's list of one object was a 421.

**Cause** The member rebuilt the collection from its last directory, and the check for misplaced secrets refused that.

**Fix** The check is made only on a collections file. It now also refuses a `prefix` that starts with `registry/` or has a stray space, which listed
nothing.

**Test** `a_source_indexes_a_kind_of_another_group_that_is_called_secrets` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
