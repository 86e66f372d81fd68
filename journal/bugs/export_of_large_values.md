# 700 values of 3 MiB could not be exported

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `export` failed with "a response of 2202038927 bytes does not fit a gRPC message". `import` read the same pages.

**Cause.** A page had 1,000 keys, which assumed etcd's default limit of 1.5 MiB.

**Fix.** The page's length is derived from the store's largest key and value, which gives 622.

**Test.** `a_page_of_the_largest_values_fits_a_message` in `crates/tidemark/src/migrate/remote.rs` checks the arithmetic. The real case needs 8 GB, and only the script runs it.

**Cost.** 1.6 times as many pages, not measured. A page of the largest values still takes 2 GB of memory.

**Tried and failed.** Nothing.
