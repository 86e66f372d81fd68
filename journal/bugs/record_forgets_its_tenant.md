# A cache served one tenant's objects under another's path

Status: fixed.

**Found by** a model tester of [the tenants' paths](resume_at_other_tenant_keeps_objects.md), before their release.

**How it showed.** A cache of `/blue/` without `--tenant` served the first tenant's clients, who resumed there. That happened if 0.7.0 had written the record, after a repair, and after a move to a retired prefix. The other way round, a cache with `--tenant /blue/` and no `--prefix` served `/registry/` to blue's clients, and their deletes removed the first tenant's pods.

**Cause.** The guard was a field of the record. An absent field meant both "the first tenant" and "unknown".

**Fix.** A cache whose tenant differs from its prefix follows that tenant's moves, which every release has recorded, and serves only if they end at its prefix (`crates/mirror/src/definitions/moves.rs`). Only its own clients can move back to a retired prefix.

Naming the first tenant in the field was the first idea. But 0.7.0 drops the field, and a repair without `--tenant` would have written the wrong name.

**What was left,** until [a later fix](empty_tenant_serves_others_objects.md). A tenant with neither a record nor an object looks the same as one whose retired prefix was deleted. A cache with that tenant's flag then serves a prefix whose record names no tenant. Refusing more [stopped lawful caches](moved_tenant_is_refused_after_upgrade.md).

The tester also found that the upgrade step led clients to caches of 0.7.0, which answer the new path with 404. The step now gives the upgraded caches a balancer of their own.

**Test.** The last two tests of `crates/tidemark/tests/cluster/http_api/tenants.rs`, this script with its five cases, and `tenant_flag_serves_first_tenants_objects.py`.
