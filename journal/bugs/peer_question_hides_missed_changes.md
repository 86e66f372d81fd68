# One reader could make another miss a deletion

Status: fixed.

**Found by** a model tester of 0.8.0 in front of kube-apiserver.

**How it showed.** A CSI driver was deleted while the cache was down, and etcd was compacted. A node asked the route for other caches for that kind's past from revision 0. An informer then resumed from before the deletion, and got only bookmarks.

**Cause.** The question's revision went unchecked to a watch at kube-apiserver. From revision 0 that sends the present objects, whose revisions passed for the kind's whole past.

**Fix.** A question's revision passes the check that a client's does, and is raised to the kind's definition (`Part::checked`). And no replay opens a watch from below revision 1, whoever asks for it.

The other numbers on both routes:

| Number | Now |
| --- | --- |
| `margin`, `through` and `max_bytes` of a kind's past | `through` must lie above `wanted`. They only cut what the window holds |
| `known_bases` | It is clamped before it keys the shared frames, so that no caller can multiply those |
| `revision`, `after` and `fetch_after` of a call for stored bytes | None may be negative, and `revision` may not lie [after the caller's offer](former_client_takes_later_secrets.md) |
| `offer_after` | The same. A high one made the giver write to etcd at each call |

**Cost.** None that was measured. A taker whose revision the giver doubts asks kube-apiserver.

**Test.** `a_past_is_fetched_only_from_a_revision_at_which_a_client_could_resume`, `no_past_is_replayed_from_revision_0_which_means_the_present_objects`, and `bugs/scripts/peer_question_hides_missed_changes.py`.
