# Any caller could choose the client address in the audit log

Status: fixed.

**Found by** a model that read the flags.

**How it showed.** By default a cache read a PROXY header from anybody. It logged the address in it before the true one, and forwarded it to kube-apiserver.

**Cause.** One list said both whose header is read, which the pacing of dials needs, and whose is believed.

**Fix.** Without `--proxy-protocol-from`, every header is still read, and paces only its sender's dials as before. Its address goes no further. With the flag, only those balancers may send one, and they are believed.

A client on the balancer's own machine could also forge the address before the balancer's, with `X-Forwarded-For`, because its own was dropped as a repeat. It is now logged twice.

**Cost.** To keep clients' addresses in both audit logs, name the balancer in the flag.

**Test.** `a_service_learns_the_client_in_a_proxy_header_only_from_a_trusted_balancer` and `a_client_on_its_balancers_machine_cannot_pass_for_another`.
