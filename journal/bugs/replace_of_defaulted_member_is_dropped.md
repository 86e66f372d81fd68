# A strategic merge patch was confirmed, and its `$patch: replace` was dropped

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** `kubectl patch` replaced a pod template's `securityContext`, which the deployment lacked. It got 200, and none was stored. kube-apiserver stores it.

**Cause.** kube-apiserver drops a member with a directive if the object lacks that member, and we copied that. But it has filled in some members by default, and we fill in none. The differential test missed it, since it gives us objects that kube-apiserver has defaulted.

**Fix.** Such a patch is refused with 400, at any depth, also where kube-apiserver would drop the part. To store it would differ from kube-apiserver for the other members, and a list of the defaulted ones would go out of date.

**Test.** `a_strategic_patch_that_replaces_a_missing_member_is_refused` in `crates/kube`, and `bugs/scripts/replace_of_defaulted_member_is_dropped.py`. After that refusal, the differential test sends the rest of the patch and still expects kube-apiserver's result.
