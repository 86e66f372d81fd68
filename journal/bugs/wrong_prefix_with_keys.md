# A wrong prefix that has some key lists nothing

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** With `--prefix /registry/roles/`, with a mistyped prefix and one lock under it, and with the objects behind 9,000 other keys, caches and edges listed no pods.

**Cause.** Any key under the prefix ended the checks for good, and the search gave up after 16 pages with "none found".

**Fix.** Only an object ends the checks, and the search reads to the end. A cache that has keys for its etcd port searches in the background, so that those clients wait for nothing. It notices objects that appear elsewhere later only with its next search.

**Test.** `wrong_prefix::a_key_that_is_no_object_does_not_make_a_prefix_right` and `objects_are_found_behind_any_number_of_other_directories`.

**Cost.** A tenant with keys but no objects needs `--allow-empty-prefix` for HTTP reads. A cache with an etcd port, in a store with no objects at all, searches the keys for a fiftieth of the time while the store is written.

**Tried and failed.** Nothing.
