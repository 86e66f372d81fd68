# A cache whose read of etcd had stalled took nothing from a peer that had a whole copy

Status: fixed.

**Found by** `the_share_of_a_cache_that_stalls_is_taken_over_and_passed_back_to_it`, which failed once in CI. It was in no release.

**How it showed.** One cache's pages from etcd never came. A second cache had finished its copy before the two were in touch. The first never got ready.

**Cause,** by reading. The first cache's own streams had claimed every range, so there was none to ask the peer for. A peer that delivers nothing counts as slow after 750 ms, and the streams do not give way to a slow one.

**Fix.** A peer with nothing else to send is asked for the ranges that the origin is reading.

**Test.** `a_whole_peer_sends_the_keys_on_which_the_origin_has_stalled`. It has no script.
