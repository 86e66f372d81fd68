# A member with hardly any processor time lets renewed leases end

Status: open.

**Found by** tracing one failure of `slow_follower_ends_many_leases`, which lost 430 leases on a debug build at a load near 200.

**How it shows.** One client renews 4,000 leases of 3 s once a second at a follower. With a seventieth of a core, that follower answers too few, and leases end although the client was never late.
The client gets no answer to those renewals, so it can know.

**Cause.** The renewals wait unread in their stream. The leader's own commits are prompt, so it goes on counting (`crates/store/src/expiry/mod.rs`). A frozen member does the same to its clients.

Our resends made this far more likely. A renewal that was 250 ms late went to another member in a call of its own, which cost ten times as much as the renewal. A member that was late for want of
processor time thus fell further behind.

**Mended in part.** A stream's late renewals now go on together (`crates/etcd/src/renewals/batches.rs`). These are single runs on a busy machine, with optimized builds:

| 4,000 renewals a second, at a follower whose syncs take 0.4 s | A call for each | Together |
| --- | --- | --- |
| Its core-seconds in 12 s. With a quick disk, 0.7.0 takes 0.3 | 3.6 | 1.6 |
| Leases lost if it also has a niceness of 10, 13 or 16 beside a busy loop | 4,000; 409; 4,000 | 4,000; 0; 4,000 |

Other programs shared those cores, so the last row does not show where the threshold lies.

In a run of all scripts, 44 at a time on 32 cores at a load near 80, `slow_follower_ends_many_leases` lost 206 of 4,000 leases of 3 s, although its client never paused for over 1.0 s between two renewals of a lease.
On the same machine with little else to do, it passed twice with that build and twice with 0.8.0. Whether a starved member was the cause was not traced.

**Test.** `a_member_passes_many_renewals_on_in_few_calls_and_answers_each`, and `bugs/scripts/starved_member_ends_leases.py` for what is left.

**etcd does the same.** With 1,000 leases and the same starved follower, it lost all of them, and none when the other follower was starved. We lost 991. Each ran once, and etcd without syncs.

**Why no rule removes it.** These were judged by reasoning, and none was built. The leader cannot tell a holder that has died from one whose renewals are held up, and a dead holder's lease must end.

| Rule | Why not |
| --- | --- |
| No lease ends while the leader cannot hear a member | With one member dead, no lock would ever pass on |
| No lease ends while a member says that it is behind | One sick follower, or one client that floods, would do the same to the whole store. A starved member also says so late |
| A lease ends only once the member that last renewed it has read all that it was sent | That member cannot know: under flow control, the renewals wait at the client. The leader must also give up on a silent member, and a starved one may be silent |
| A member that falls behind ends its streams, so that their clients move | It needs processor time to notice and to act, and a client may know no other member. While all are slow, [nobody would get an answer](../renewals.md#options-that-lost) |
| Any of these, for a limited time | It lengthens every lease, and only moves the threshold. None helps renewals that wait at a cache |

**A wrong guess.** We first suspected slow commits, of which the leader counts up to 2 s each. With syncs of 0.4 to 1.5 s on all members, no run lost any of 4,000 leases, and with 0.7 and 1 s none of 12,000.

**The earlier script** shared one Python process between its renewer and 16 threads of grants, and wrote each renewal by itself. Its rounds took up to 0.44 s while those ran, for 0.04 s of work, and never lacked
the server's credit. We did not see again the 3.9 s that had spoilt its set-up on an idle machine. It could not tell its own lateness from the store's, so we cannot say which lost the 430.
The renewer is now a process of its own, and a script gives no verdict if that was late (`bugs/rigs/renewer.py`).
