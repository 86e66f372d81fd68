"""Right: a forwarded list is answered while a kube-apiserver is healthy, as by 0.7.0.

A cache reaches two kube-apiservers of one build at one address, as through a balancer. The balancer drains one: it keeps that one's
connections, and gives it no new ones. The cache's connection for callers with certificates leads there. Their forwarded lists must go on.
CONTROL=1 drains nobody. $SECONDS_WATCHED is how long the lists are tried.
"""

import itertools

from canary import *
from switched_relay import Relay

OTHER, BALANCER = BASE + 6, BASE + 9


class RoundRobin(Relay):
    to = property(lambda self: next(self.turns), lambda self, _: None)


def check(rig):
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    other = rig.spawn("other", *rig.api_argv(OTHER))
    rig.wait_ready("other", other, lambda: rig.call(OTHER, "/readyz"))
    balancer = RoundRobin(BALANCER, API)
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{BALANCER}")
    for kept in (API, OTHER) * 4:
        balancer.turns = itertools.cycle([API, OTHER])
        rig.start_cache()
        time.sleep(2)
        if not CONTROL:
            balancer.turns = itertools.repeat(kept)
        began, answers = time.monotonic(), [rig.call(CACHE, FORWARDED_LIST)]
        while answers[-1].status != 200 and time.monotonic() < began + int(os.environ.get("SECONDS_WATCHED", "20")):
            time.sleep(1)
            answers.append(rig.call(CACHE, FORWARDED_LIST))
        if len(answers) > 5:
            need(rig.call(BALANCER, FORWARDED_LIST).status == 200, "the balancer gives no list")
            took, ready = time.monotonic() - began, rig.call(CACHE, "/readyz").status
            return [
                f"lists got {answers[0].status} for {took:.0f} s, the last {answers[-1].status}, and /readyz {ready}: {answers[0].json()['message']}"
            ]
        rig.kill(rig.cache)
    return []


main(check)
