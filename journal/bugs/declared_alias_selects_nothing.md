# A field declared by its alias selected nothing

Status: fixed.

**Found by** a model tester of the cache.

**How it showed** With `owner = "spec.host"` on pods, every such selector gave an empty list.

**Cause** The name became a new field with that path, which hid the alias.

**Fix** Names in a declaration are resolved through the aliases, unless they have a path of their own.

**Test** `a_field_may_be_declared_by_its_alias` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
