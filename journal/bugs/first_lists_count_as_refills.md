# First lists count as refills

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The first lists of four or more resources raise TidemarkRefillLoop ("keeps copying the whole store") on a healthy cache. It takes plain use, with only the Kubernetes API.

**Cause,** with the lines of e512f444. crates/cache/src/gateway/reflected/follower.rs:103 counts each kind's list in `refills`, and deploy/alerts.yml:135 fires above 3 in 15 minutes.

**Fix.** The counter is the number of runs of the kind that has had the most.

**Cost.** A kind that loops is counted only once it has passed the others.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("first lists are no refills"), which fails on 0.6.0, and `bugs/scripts/first_lists_count_as_refills.py`.
