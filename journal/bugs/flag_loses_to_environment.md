# `--cluster` lost to endpoints from the environment

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** With `TIDEMARK_ENDPOINTS` left over, `tidemark delete --cluster DIR --prefix /registry/` emptied the other store.

**Cause.** Settings become flags one by one, and `--endpoints` wins over `--cluster` wherever each came from.

**Fix.** `endpoints` is not taken from a lower place than `cluster`: flag, environment, the subcommand's table, the top of the file.

**Test.** `endpoints_yield_to_a_cluster_that_is_named_in_a_higher_place` in `crates/tidemark/src/config.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
