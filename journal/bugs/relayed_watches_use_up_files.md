# Passed-on watches used up the descriptors, and the cache then aborted

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** One client opened 1,000 streams with a watch outside `--prefix` on a cache with 1,024 files. `/livez` got no answer, and the next late page aborted the cache.

**Cause.** Each such stream dials its own connection upstream, which no limit counted. And `threads::run_alone` took it for granted that a runtime can be made.

**Fix.** A connection that is dialled for a client's watch, Observe or RangeStream counts as one more connection of that client's. `run_alone` waits until it can make its runtime; no test forces that part.

**Test.** `etcd_api::passed_on::passed_on_watches_leave_a_cache_the_files_that_it_needs` failed without the fix. The script is `bugs/scripts/relayed_watches_use_up_files.py`.

**Cost.** A cache at its limit of connections refuses those calls.

**Tried and failed.** Nothing.
