# A full store refuses to overwrite objects with shorter text

Status: fixed.

**Found by** a model that read the fixed entries for what they left. [The fix to the quota](overwrites_pass_quota.md) brought it, and [a margin](shorter_put_refused_at_quota.md) only puts it off. 0.4.0 took every put that did not lengthen its value, as its manual promised.

**How it showed.** A store with a quota of 256 KiB was filled with 220 JSON values of 1,000 bytes. The third overwrite with 900 bytes of text got `database space exceeded`.

**Cause.** The replaced object is kept beside the text as its last good version, so the live data grows. Such puts may pass the quota by only 1/128.

**Fix.** The store [keeps no last good versions](../refusing-damage.md) any more, so a shorter value never grows the data. The margin is gone too.

**Test.** `a_full_store_takes_a_shorter_value_that_is_no_object` in `crates/tidemark/tests/cluster/store/limits.rs`, and the script.

**Cost.** None.

**Tried and failed,** before that. No change was built. Taking the put and keeping the object lets the live data reach twice the quota, as in 0.4.0. Taking it and dropping the object loses the last good version, which is promised too.
