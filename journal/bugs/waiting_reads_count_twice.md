# The reads that waited for a starting cache counted twice

Status: fixed.

**Found by** an existing test, after the collections had moved into the store. No release has it.

**How it showed.** With `--max-waiting-reads 500`, only 289 of 500 held reads were served. The others got 429 just as the cache became able to answer.

**Cause.** When the record of collections was first read, each waiting read left the barrier and was parsed again. The barrier keeps an abandoned place until its probe is answered, so the read then needed a second one.

**Fix.** A read that came before the definitions were known stays in the barrier, and is parsed again afterwards.

**Test.** `reads_over_the_limit_of_a_filling_cache_are_refused_at_once_and_the_others_served` in `crates/tidemark/tests/cluster/crowds.rs`.

**Cost.** Those reads wait for one more probe. That was not timed.
