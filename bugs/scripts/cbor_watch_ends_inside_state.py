"""A passed-on watch in CBOR must never end cleanly inside its initial state, since its client would resume without the rest.

kube-apiserver pauses while it sends 300 config maps, and the watch's timeout passes meanwhile. The client must get all of them, or a
broken stream. A watch that has its whole state must end cleanly, with no bookmark that it did not ask for. CONTROL=1 leaves the pause out.
"""

from rig import *

COUNT = 300
CBOR = [("Accept", "application/cbor")]


def check(rig):
    rig.start("--feature-gates=CBORServingAndStorage=true")
    for i in range(COUNT):
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": f"c{i}"}, "data": {"pad": os.urandom(100_000).hex()}})
    faults = []
    for seconds, pauses in ((10, False), (2, os.environ.get("CONTROL") != "1")):
        answer = send(rig.connect(CACHE), f"{DEFAULT}/configmaps?watch=1&resourceVersion=0&timeoutSeconds={seconds}", headers=CBOR)
        need(answer.headers["Content-Type"] == "application/cbor-seq", f"the watch got {answer.status} {answer.headers['Content-Type']}")
        body = bytearray(answer.read1(1))
        if pauses:
            rig.api.send_signal(signal.SIGSTOP)
            threading.Timer(2.2, rig.api.send_signal, [signal.SIGCONT]).start()
        try:
            body += answer.read()
            added = body.count(b"ADDED")
            print(f"  a watch ended cleanly after {added} objects")
            faults += [f"a watch ended cleanly after {added} of {COUNT} objects"] * (added < COUNT)
            faults += ["a watch got a bookmark that it did not ask for"] * (b"BOOKMARK" in body)
        except BROKEN as error:
            print(f"  a watch broke off: {type(error).__name__}")
            faults += ["a watch with its whole state broke off"] * (seconds == 10)
    return faults


main(check)
