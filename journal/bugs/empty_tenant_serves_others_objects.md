# A cache for a tenant with no data served another tenant's objects

Status: fixed.

**Found by** the model that fixed [record_forgets_its_tenant](record_forgets_its_tenant.md), which left it. A model tester wrote the script.

**How it showed.** A cache got `--tenant /blue/` and no `--prefix`, before blue had a record or an object. Blue's clients read and deleted the first tenant's pod.

**Cause.** A prefix may take the place of an unused tenant's own, which is meant for the first tenant of a new store. And a record that names no tenant was served to any tenant that had left no trace elsewhere.

**Fix.** A further tenant is served another prefix than its own only on evidence: the record names it, or its moves end there. A tenant whose retired prefix was deleted has left its listing, and that counts too, unless the first tenant lives at the prefix. No record is created otherwise either.

**Cost.** A tenant that 0.7.0 has moved is refused if its listing was left behind in a migration, or if it took the first tenant's former prefix and its own was deleted. `tidemark collections move --allow-differences` records the move again.

**What the store cannot show.** If a tenant's retired prefix was deleted, its flag still passes for a further prefix whose record 0.7.0 has written. That is exactly the state of [a lawful move](moved_tenant_is_refused_after_upgrade.md).

**Test.** `a_tenant_with_no_record_and_no_object_is_served_only_its_own_prefix`, and `bugs/scripts/empty_tenant_serves_others_objects.py`.
