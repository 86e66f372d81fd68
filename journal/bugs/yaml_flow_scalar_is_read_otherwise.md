# A few unquoted YAML scalars were stored otherwise than by kube-apiserver

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** Of 14,811 random bodies that both took, 38 were stored differently: those with `[x:]`, `[?a]`, `.7_`, or a key such as `0899999999999`.

**Cause.** Inside `[]` and `{}` the library follows YAML 1.2, and Go's does not. Go also keeps underscores after a leading point, and reads a whole number with a leading zero and an 8 or 9 as a float.

**Fix.** All four forms are refused, with the advice to quote them.

**Test.** `yaml_that_go_reads_otherwise_is_refused` in `crates/kube`, and `bugs/scripts/yaml_flow_scalar_is_read_otherwise.py`.
