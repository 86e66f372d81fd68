# A cache with `--tenant` and no `--prefix` served the first tenant's objects

Status: fixed.

It has the finder, the cause, the fix and the tests of [the record that forgot its tenant](record_forgets_its_tenant.md).
