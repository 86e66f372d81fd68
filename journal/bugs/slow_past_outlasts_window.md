# A resume gets 410 if the replay of its past takes longer than `--window-age`

Status: fixed.

**Found by** `TestGatewayTakesALongPastFromTheCacheThatReplayedItOrElseReplaysItself`, on an overloaded machine.

**How it showed.** 60 s after a cache had started, the watchers that waited for its replay got 410.

**Cause.** A kind's window was trimmed by age while the past before it was still on its way. The two could then no longer be joined.

**Fix.** A window that can still be extended does not age while its past is being fetched: `Follower::trim`, in crates/cache/src/gateway/shown/follower.rs.

**Test.** `TestGatewayResumesFromAPastThatTakesLongerToComeThanItsWindowLasts`.

**Cost.** Meanwhile only its limit in bytes bounds that window.
