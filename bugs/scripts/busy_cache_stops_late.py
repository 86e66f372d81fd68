"""Right: a stopping cache finishes the requests that are under way, takes no further ones, and exits.

Eight clients create secrets in a loop, straight at a cache in front of kube-apiserver, and dial again when they are sent away. An admission
webhook takes 0.3 s over each. After SIGTERM the cache must exit within 25 s, and cut no write.
SLOW=1 makes each write take 22 s, and allows 40 s.
CONTROL=1 has the clients begin no further write after the signal.
"""

import base64
import itertools

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
WRITE_SECONDS, MOST_SECONDS = (22, 40) if os.environ.get("SLOW") == "1" else (0.3, 25)


def check(rig):
    rig.start()
    asked, told, done, created, cut = threading.Event(), threading.Event(), threading.Event(), [], []

    def admit(_method, _path, body):
        asked.set()
        time.sleep(WRITE_SECONDS if b'"s-' in body else 0)
        verdict = {"uid": json.loads(body)["request"]["uid"], "allowed": True}
        return 200, json.dumps({"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "response": verdict}).encode()

    def write(writer):
        conn = rig.connect(CACHE)
        for nth in itertools.takewhile(lambda _: not (told if CONTROL else done).is_set(), itertools.count()):
            sent = time.monotonic()
            if ask(conn, f"{DEFAULT}/secrets", "POST", {"metadata": {"name": f"s-{writer}-{nth}"}}).status == 201:
                created.append(time.monotonic())
            elif time.monotonic() - sent > 5:
                cut.append(nth)
            else:
                time.sleep(0.05)

    rig.mock(admit)
    webhook = {
        "name": "slow.example.com",
        "clientConfig": {"url": f"https://127.0.0.1:{MOCK}/", "caBundle": base64.b64encode((rig.dir / "ca.crt").read_bytes()).decode()},
        "rules": [{"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE"], "resources": ["secrets"]}],
        "admissionReviewVersions": ["v1"],
        "sideEffects": "None",
        "timeoutSeconds": 30,
    }
    hooks = "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations"
    rig.write(hooks, {"metadata": {"name": "slow"}, "webhooks": [webhook]})
    is_called = lambda: rig.call(API, f"{DEFAULT}/secrets?dryRun=All", "POST", {"metadata": {"name": "early"}}) and asked.is_set()
    need(until(is_called, 30), "the webhook is not called")
    for writer in range(8):
        threading.Thread(target=write, args=(writer,), daemon=True).start()
        time.sleep(WRITE_SECONDS / 8)
    need(until(lambda: len(created) > 1, 30), "the writes fail")
    told.set()
    began = time.monotonic()
    rig.cache.terminate()
    until(lambda: rig.cache.poll() is not None, 80)
    done.set()
    took = time.monotonic() - began
    time.sleep(0.3)
    seen = f"the cache took {took:.1f} s to stop, answered {sum(at > began for at in created)} writes meanwhile, and cut {len(cut)}"
    print(f"  {seen}")
    return [seen] * (took > MOST_SECONDS or bool(cut))


main(check)
