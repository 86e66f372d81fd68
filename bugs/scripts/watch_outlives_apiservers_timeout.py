"""A watch that names no timeout ends within twice kube-apiserver's --min-request-timeout, so that a revoked right ends too.

That flag is 5 s here. A user watches secrets and loses the right. A secret that is created 20 s later must not reach the user.
Cases (all by default):
  shown    kube-apiserver shows its flags at /flagz
  hidden   it does not, as by default before 1.36
  ignored  the watch has timeoutSeconds=0 and timeout=1h, neither of which kube-apiserver goes by
CONTROL=1 has the client ask for that timeout itself. STAND_IN=1 shows kube-apiserver's behaviour.
"""

from rig import *

SECRETS = f"{DEFAULT}/secrets"


def run(rig, asked, *flags):
    rig.start("--min-request-timeout", "5", *flags)
    rig.issue("tenant", "/CN=tenant")
    binding = rig.bind("tenant")
    asked = "&timeoutSeconds=5" if os.environ.get("CONTROL") == "1" else asked

    def from_memory():
        watch = send(rig.connect(CACHE, "tenant"), f"{SECRETS}?watch=1{asked}")
        return watch.status == 200 and (STAND_IN or "Tidemark-Revision" in watch.headers) and watch

    watch = until(from_memory, 30, 1)
    need(watch, "secrets do not come from memory")
    rig.write(SECRETS, {"metadata": {"name": "made-before"}})
    if b"made-before" not in watch.readline():
        return ["the watch ended at once"]
    rig.write(binding, {}, "DELETE")
    time.sleep(20)
    need(rig.call(CACHE, SECRETS, user="tenant").status == 403, "the user still has the right")
    rig.write(SECRETS, {"metadata": {"name": "made-later"}})
    return ["the user was sent a secret that was made 20 s after the right was revoked"] * (b"made-later" in watch.readline())


def shown(rig):
    return run(rig, "", "--feature-gates", "ComponentFlagz=true")


def hidden(rig):
    return run(rig, "")


def ignored(rig):
    return run(rig, "&timeoutSeconds=0&timeout=1h")


main(shown, hidden, ignored)
