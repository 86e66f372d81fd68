# One write takes gigabytes

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** One patch of 420 KB grows the cache by 1.5 GiB before the script kills it. It asks for 4 GB, and a body of 3 MiB for over 200 GB. It takes one node with `owner-writes = "status"`, sending odd input; a schema with a map of objects.

**Cause,** with the lines of e512f444. crates/kube/src/schema/normalize.rs:91 makes the whole path of every unknown member, with no limit on length or number. Only afterwards are 32 of 256 characters taken.

**The same mistake elsewhere.** By reading, crates/kube/src/schema/violations.rs:76 (unchanged values), :128 (duplicates) and `paths_down_to`.

**Fix.** Only the first 32 unknown fields get a path, and each name in a path is cut to 256 characters. The same holds for built-in kinds.

**Test.** `the_paths_of_unknown_fields_take_little` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/one_write_takes_gigabytes.py`.

**Cost.** None.
