# Two tenants whose names differ only in `/` and `_` share a record

Status: open.

Choose values of `--tenant` that still differ when each `/` is read as `_`.

**Found by** a model tester of this release's fixes.

**How it showed.** Caches with `--tenant /team/a/` and `--tenant /team_a/` declared the same kind. They disputed it for good, and each resume got 410.

**Cause.** The record's key is the tenant with each `/` replaced by `_`, so both use `tidemark_definitions1_team_a`.

**Tried and failed.** Nothing was tried: it was found just before the release.
