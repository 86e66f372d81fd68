# An anonymous write could get 502 where kube-apiserver had answered 403

Status: fixed.

**Found by** `TestGatewayGrantsExactlyKubeAPIServersRights`, which failed in about half of its runs on a busy machine.

**How it showed.** An anonymous POST through a cache got 502, as if its outcome were unknown. Reads hid the fault, because they are sent again.

**Cause.** kube-apiserver sends a GOAWAY along with its answer to an anonymous caller, so each such request has a new connection. There [it waits for the server's settings](proxy_refusal_repeats_passed_on_write.md). Hyper runs a connection as two tasks. One reads and writes the socket, and sends the waiting head. The other, the dispatch, then looks at the connection again. If the GOAWAY had been read by then, it failed the request and dropped the answer.

Reading showed a narrower form of the race, which was not reproduced. If the dispatch's thread is paused just after it has queued a head, it reports the GOAWAY itself. The cache takes that for "not taken", so it could have sent a write with no body twice.

**Fix.** Both run in one task, so the dispatch always looks before the next read. The rules for sending a request again are unchanged.

**Test.** `an_answer_that_comes_at_once_behind_a_goaway_is_not_lost` in `crates/gateway` fails with two tasks.

**Wrong guess.** That the reset of the unread body's stream lost the answer. h2 keeps an answer that came before a reset.
