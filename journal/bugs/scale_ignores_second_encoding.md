# `/scale` in protobuf failed for a workload that did not convert

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A get of `/scale` in protobuf got 500 for a deployment with a member that our types lack.

**Cause.** The get converted the whole deployment before it made the Scale.

**Fix.** It converts only the Scale.

**Test.** `a_workload_that_does_not_convert_to_protobuf_has_a_scale_that_does` in `crates/tidemark/tests/cluster/own_platform/writes/built_in_kinds.rs`, and `bugs/scripts/scale_ignores_second_encoding.py`.
