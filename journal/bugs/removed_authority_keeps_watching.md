# A watch outlived the authority of its certificate

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** 20 s after its gets are refused, the client's open etcd watch is sent a new secret. By reading, nothing ever ends it. It takes an operator's documented step: removing a CA.

**Cause,** with the lines of e512f444. crates/net/src/recheck.rs:29 judges only at a request or message.

**Fix.** Every 8 s, a port judges its connections' certificates as it does at a request. One that is untrusted twice in a row is reset. That covers expiry too. In front of kube-apiserver its own rule stays: a watch ends at its timeout.

**Test.** `a_watch_ends_once_its_authority_is_removed`. The test of replacing an authority demanded that the old watch go on. It now demands that it ends, and that a resume loses nothing.

**Cost.** A watch can outlast its trust by 16 s. Watchers reconnect when the certificate that they connected with expires.

**What failed.** Resetting at once was rejected unbuilt, since a rotation would then cut off writes that are under way.
