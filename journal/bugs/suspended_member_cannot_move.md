# A suspended member can return only at its listed URL

Status: open.

**Found by** a model tester, by reading.

**How it would show.** The member is started at a new address, or gives another URL as its own than the others have for it. It is taken for removed. Nothing is lost. It has not been run.

**Cause.** etcd's request for an addition carries no name, so until the member returns, only its URL says who it is.

**Not fixed.** A name in the request would let an empty member move. One with data would still need the URL, or [a retired machine could take its replacement's place](retired_machine_keeps_the_place.md). The runbook says to start it at the same URL. To move it, use `member replace`.

**Test.** None.
