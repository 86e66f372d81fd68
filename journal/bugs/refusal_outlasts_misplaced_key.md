# A cache went on refusing reads after the only misplaced key was deleted

Status: fixed.

**Found by** a model tester of the fix for [wrong_prefix_with_keys](wrong_prefix_with_keys.md), which caused it. No release had it.

**How it showed.** A cache with an etcd port, a key and no object yet still answered 429 20 s after a pod under a mistyped prefix had been deleted.

**Cause.** Its searches ended once one had found a misplaced key.

**Fix.** They go on until an object lies under the prefix. No tester has tried to break this yet.

**Test.** `wrong_prefix::a_cache_with_other_keys_serves_again_once_the_misplaced_objects_are_gone` hung without the fix. The script is `bugs/scripts/refusal_outlasts_misplaced_key.py`.

**Cost.** A cache that is used only for its etcd port keeps searching, in a small share of the time.

**Tried and failed.** Nothing.
