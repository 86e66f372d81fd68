# Two tenants whose names differ only in `/` and `_` shared a record

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed.** Caches with `--tenant /team/a/` and `--tenant /team_a/` declared the same kind. They disputed it for good, and each resume got 410.

**Cause.** The record's key was the tenant with each `/` replaced by `_`, so both used `tidemark_definitions1_team_a`.

**Fix.** In a tenant that has a `_`, that and `%` are percent-encoded, and its key ends in `_`, which no other does. All other tenants keep their keys.

**Test.** `no_two_tenants_share_a_key` in `crates/cache/src/http/definitions/mod.rs`, which failed without the fix.

**Cost.** A tenant with a `_` begins a new record. No release had `--tenant`, so only an unreleased build can have written the old one.

**Tried and failed.** Nothing. In front of kube-apiserver the same mistake is [still open](prefixes_share_a_key.md).

**Since 0.6.0,** which works otherwise here, the test is `no_two_prefixes_share_a_key`.
