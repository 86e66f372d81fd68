# A watch resumes across the upgrade although the same file now selects otherwise

Status: not fixed. It happens only during the upgrade to 0.5.0, so that release's changelog listed it.

Once all caches are upgraded from 0.4.0, restart the clients that select by a field of your own whose reading has changed. The changelog lists those.

**Found by** a model tester of upgrades.

**How it showed.** A field had a fallback with a default. An informer listed an object at a cache of 0.4.0, which ignored that default. The upgraded cache no longer selected the object, resumed the informer, and never told it of the deletion.

**Cause.** This release corrects how [fallbacks](fallback_ignores_its_field.md), [lists and objects](field_of_wrong_type_reads_as_default.md), [aliases](declared_alias_selects_nothing.md) and [annotations](annotation_field_hides_newer_pods.md) are read. A client keeps what 0.4.0 wrongly gave it until it lists again. Caches of 0.4.0 take no part in the [record of definitions](resume_across_new_definition.md), so the same holds if the file changes while one of them runs.

**Fixed in part.** If a field's fallback has a default or a fallback, the declaration alone shows that 0.4.0 misread it. The first upgraded cache now records such a field as changed, so a resume by it from before then gets 410. That covers a single cache, and caches that are all stopped for the upgrade. Other fields' watchers resume as before. The test is `a_resume_from_before_the_first_record_expires_only_if_0_4_0_read_its_field_otherwise`, which failed without this, and the script's case `ALONE=1`.

**Tried and failed.** That fix, built and run, does not help in a rolling upgrade, which the script now shows. No cache can tell these two runs apart:

| | Lawful | Faulty |
| --- | --- | --- |
| 1 | Cache A of this release records the field | The same |
| 2 | An object is written at revision R | The same |
| 3 | A client lists at R, at cache B of this release | It lists at R, at cache B of 0.4.0 |
| 4 | B stops, and the client resumes from R at A | The same |

B writes nothing in either run, so A gets the same request on the same store. If B of this release left a mark, a third run would have both kinds of B, and the same request from a client of each. The member that B follows sees its release, but etcd keeps no such thing. So A would have to refuse the lawful resume too, for good.

The other corrections cannot be told even before the first record. Whether a field held a list or an object, or a pod did not convert, depends on versions that may be compacted. Refusing all of them would make every client of a declared field list again at the upgrade. A field that is declared by its alias now has Kubernetes' own meaning, which no cache records.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/upgrade_resumes_across_new_selection.py` runs 0.5.0 in its place.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
