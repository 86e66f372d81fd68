# A selector of 14 KB made a watch take 297 KB

Status: fixed.

**Found by** a model tester of resource limits.

**How it showed** 4,000 watches with 4,500 label values each grew a cache by over 1 GB.

**Cause** Each value was a string of its own.

**Fix** A set is one string and four bytes for each value.

**Test** `a_watch_with_thousands_of_label_values_takes_less_than_its_allowance` in `crates/tidemark/tests/cluster/limits/names.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
