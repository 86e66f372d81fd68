# Crd octal is read as decimal

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `default: 0644` in a CRD is silently read as 644, so every new object stores the mode 01204, and `maximum: 0777` lets 600 in. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/crd.rs:14 uses serde_saphyr with its defaults, which make a float of a number with a leading zero. kubectl's YAML is 1.1.

**The same mistake elsewhere.** `tRUE` and `oN` become booleans, where kubectl keeps strings.

**Fix.** CRDs are read with the library's option for the octal numbers of YAML 1.1. Spellings such as `tRUE` are still booleans here and strings for kubectl, but a default of the wrong type is refused.

**Test.** `a_number_with_a_leading_zero_in_a_crd_is_octal` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/crd_octal_is_read_as_decimal.py`.

**Cost.** A recorded schema keeps the wrong number until its file is applied again.
