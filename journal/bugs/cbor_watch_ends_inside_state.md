# A passed-on watch in CBOR ended cleanly inside its initial state

Status: fixed.

**Found by** the model that fixed [the same for JSON](paused_state_ends_cleanly.md).

**How it showed.** With the gate `CBORServingAndStorage`, kube-apiserver paused until a watch timed out. The watch ended cleanly after 8 of 300 objects, so its client would resume without the rest.

**Cause.** The cache could not find the events in CBOR, and relayed such a stream as it came. For the same reason it could not move such a watch.

**Fix.** It finds the end, the type and the revision of each event (`crates/gateway/src/passed_watch/cbor.rs`), so the rules of the other encodings apply.

**Test.** `wherever_a_stream_is_cut_it_ends_cleanly_only_after_the_state` and `a_pause_proves_nothing…` in `crates/gateway` now have CBOR too, and failed with the fix taken out. The script is `bugs/scripts/cbor_watch_ends_inside_state.py`.

**Cost.** Each event's headers are read up to three times. One more library, `ciborium-ll`.

**Tried and failed.** Nothing.
