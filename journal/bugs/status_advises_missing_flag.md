# `tidemark status` advised a flag that does not exist

Status: fixed.

**Found by** a model tester who followed the changelog's upgrade steps.

**How it showed.** For every member that was down, `status` said that it might need `--allow-lone`.

**Cause.** That flag had been [tried and taken out](first_flags_revive_grown_store.md) before 0.6.0, and the advice stayed. No release had either.

**Fix.** The words are gone. No other message or page of the manual names a flag of ours that `--help` lacks.

**Test.** The test of `status` in `crates/tidemark/tests/cluster/cli.rs` looks up each flag of the advice in `tidemark store --help`.

**Cost.** Nothing.

**Tried and failed.** Nothing.
