# A fallback was read without its own default and fallback

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** `spec.wish=n1` selected an object, and `spec.host=n1`, which falls back to it, did not.

**Cause** Only the fallback's stored text was taken.

**Fix** A field has the whole chain of its fallbacks, which an owner's definition carries to the source.

**Test** `an_empty_field_reads_as_its_fallback_reads_at_a_cache_and_at_its_source` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
