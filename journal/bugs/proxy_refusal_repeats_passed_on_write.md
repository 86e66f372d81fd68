# Behind HAProxy in `mode http`, a write that was passed on to kube-apiserver could take effect twice

Status: fixed.

**Found by** reading, as the twin of [the same fault towards the store](proxy_refusal_repeats_write.md), and then reproduced.

**How it showed.** A cache of 0.5.0 reached two kube-apiservers through HAProxy, and one at a time was killed. Of 6,560 confirmed creations with generated names, 3 made two objects.

**Cause.** The cache sent a write again if its stream was reset with `REFUSED_STREAM`. HAProxy also gives that reset when its server dies after the request was forwarded.

**Fix.** Such a write gets 502, like any whose outcome is unknown. A graceful restart and `--goaway-chance` use GOAWAY, which names the last stream that was taken, so later ones are still sent again.
kube-apiserver itself refuses only streams beyond its limit, before the client has heard of that limit. So a new connection now waits for its settings.

**Test.** `a_graceful_goaway_turns_a_request_away_and_a_refused_stream_does_not` in `crates/gateway`. The script is `bugs/scripts/proxy_refusal_repeats_passed_on_write.py`.

**Cost.** Behind such a proxy, some writes that never arrived get 502 too.
