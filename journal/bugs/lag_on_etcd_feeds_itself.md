# A cache with a thin link to etcd changed member again and again

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** With half the bandwidth that it needed, a cache applied 10 to 20% of etcd's writes, where nearly half would fit.

**Cause.** The feed left any member that took 1.5 s to reach a known revision. Each move lost a batch of up to 1,000 revisions. Its patience doubled with each move, but was reset as soon as
that old revision came, however far behind the feed still was.

**Fix.** After one move for slowness, the next member gets 30 s, and then twice that, as long as its bytes keep arriving. Only catching up resets the patience. Until then a lost probe makes no member suspect, and the feed does not go home.
The cache now applies 44% with 48% of its bytes.

**Test.** `a_cache_with_a_thin_link_tries_one_other_member_and_a_starved_one_none` in `crates/mirror`. The script is `bugs/scripts/lag_on_etcd_feeds_itself.py`.

**Cost.** If two members of etcd in a row are slow, the cache takes 30 s to reach the third. A member of our store [says that it is sick](../sick-members.md).

**Tried and failed.** Giving that time to every second member brought [an older bug](paused_cache_never_catches_etcd.md) back in one run. A watch that etcd serves in bursts must be left, for segments or a new copy.
