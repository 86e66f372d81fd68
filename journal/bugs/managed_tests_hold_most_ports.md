# Two tests held most of the suite's ports, and failed on a busy machine

Status: fixed.

**Found by** running `TestManagedClusterListsBesideItsWatch` and `TestManagedClusterTrustsNoConnectionForAnother` many times, after the first had failed in CI. Its output did not name the subtest.
The likeliest cause of that failure is [a bug in the cache](first_change_expires_resume.md). These faults of the tests showed too.

| How it showed | Cause | Change |
| --- | --- | --- |
| Two runs side by side stood still, each waiting for ports | Both tests started every subtest's cache in advance, and kept it to the end. That took over 130 of the 158 blocks of ports, which the whole suite shares | A subtest starts its own cache, which ends with it |
| With the test process starved for seconds, a subtest read a 429 as its first event | A late review or replay rightly gets 429 | A watch asks again, as a list already did. The first other answer counts |
| In the same run, a watch seems to have been forwarded | A late review gets a request forwarded, so no fault at the cache would reach it | A subtest that needs a watcher demands one from memory before it begins |

**What is left.** If the tests' own proxy stands still for about 10 s, a cache rightly closes its clients' connections, and a subtest that waits for an event then fails.
