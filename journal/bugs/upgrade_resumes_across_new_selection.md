# A watch resumes across the upgrade although the same file now selects otherwise

Status: open.

Once all caches are upgraded from 0.4.0, restart the clients that select by a field of your own whose reading has changed. The changelog lists those.

**Found by** a model tester of upgrades.

**How it showed.** A field had a fallback with a default. An informer listed an object at a cache of 0.4.0, which ignored that default. The upgraded cache no longer selected the object, resumed the informer, and never told it of the deletion.

**Cause.** This release corrects how [fallbacks](fallback_ignores_its_field.md), [lists and objects](field_of_wrong_type_reads_as_default.md), [aliases](declared_alias_selects_nothing.md) and [annotations](annotation_field_hides_newer_pods.md) are read. A client keeps what 0.4.0 wrongly gave it until it lists again. Caches of 0.4.0 take no part in the [record of definitions](resume_across_new_definition.md), so the same holds if the file changes while one of them runs.

**Tried and failed.** I built nothing. Refusing resumes from before a field's first record would pass the script, but would help only the clients of the first cache that is upgraded. The other caches go on handing out later revisions, and leave no trace. A resume from one of those is the same request, on the same store, as one from an upgraded cache. To refuse it, a cache would have to refuse every resume by a declared field, for good.
