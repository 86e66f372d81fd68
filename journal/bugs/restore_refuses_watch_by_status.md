# After a restore, a watch in protobuf or over a WebSocket gets 410 as its status

Status: fixed.

**Found by** the model that [fixed it for JSON](restore_strands_kube_rs.md), and left these forms.

**How it showed.** etcd was restored by the manual. A resume of events in protobuf got the status 410, and one over a WebSocket got it in place of the 101. kube-apiserver sent an ERROR event in both cases, which is also what the manual promises.
The code treats CBOR in the same way. The script does not try that, and no stock WebSocket client was tried.

**Cause.** The cache refuses such a resume before it passes it on, and that part of it writes only plain JSON.

**Fix.** The gateway has the cache write the ERROR event, in JSON, protobuf or CBOR, and complete a WebSocket's handshake first. After a proper restore the refusal is kube-apiserver's own.

**Test.** `bugs/scripts/restore_refuses_watch_by_status.py`, with and without the flags, and `the_event_comes_in_the_clients_first_encoding` in the cache.
