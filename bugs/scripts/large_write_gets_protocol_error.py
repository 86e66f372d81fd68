"""A large write through a cache in front of kube-apiserver succeeds as it does at kube-apiserver.

kubectl creates a ConfigMap of 900 KB (as a dry run) through the cache, for 20 s. No call may fail. The link pauses for 60 ms after
800 KB, and kube-apiserver runs for 20 ms in every 40, as under a CPU limit. Without either, about one call in a hundred shows the fault.
A second client does the same and looks at the frames: a WINDOW_UPDATE of 0 is an error by RFC 9113, 6.9, and makes Go give up the request.
CONTROL=1 sends ConfigMaps of 100 KB, which fit a stream's first window.
"""

import json, os, signal, socket, threading, time
from concurrent.futures import ThreadPoolExecutor

import h2lite
from rig import CACHE, DEFAULT, SPARE, Rig, main, need, until

SIZE = 100_000 if os.environ.get("CONTROL") == "1" else 900_000
BURST, GAP = 800_000, 0.06
PATH = f"{DEFAULT}/configmaps?dryRun=All"


class Client(h2lite.Client):
    zeros = 0

    def take(self, kind, flags, number, payload):
        self.zeros += kind == h2lite.WINDOW and payload == bytes(4)
        super().take(kind, flags, number, payload)


def link(listener):
    def carry(source, target):
        sent = 0
        try:
            while data := source.recv(BURST - sent):
                target.sendall(data)
                if (sent := sent + len(data)) == BURST:
                    sent = 0
                    time.sleep(GAP)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", CACHE))
        for source, target in (ends, ends[::-1]):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=(source, target), daemon=True).start()


def large_writes(rig: Rig) -> list[str]:
    rig.start()
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", SPARE)),), daemon=True).start()
    body = json.dumps({"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "big"}, "data": {"a": "x" * SIZE}}).encode()
    (rig.dir / "big.json").write_bytes(body)
    create = [*rig.kubectl_argv(rig.kubeconfig(SPARE)), "create", "--raw", PATH, "-f", "big.json"]
    end, outcomes = time.monotonic() + 20, []

    def with_kubectl():
        while time.monotonic() < end:
            outcomes.append(rig.attempt(*create))

    def throttle():
        while time.monotonic() < end:
            for number in (signal.SIGSTOP, signal.SIGCONT):
                rig.api.send_signal(number)
                time.sleep(0.02)

    with ThreadPoolExecutor(3) as pool:
        runs = [pool.submit(work) for work in (with_kubectl, with_kubectl, throttle)]
        client = Client(SPARE, rig.tls())
        while time.monotonic() < end:
            stream = client.open(PATH, "POST", body, {"content-type": "application/json"})
            need(until(lambda: stream.ending, 20, 0.002), "a write was not answered")
        [run.result() for run in runs]
    failed = [it.stderr.decode().strip() for it in outcomes if it.returncode]
    need(len(failed) < len(outcomes), f"no write succeeded: {failed[:1]}")
    print(
        f"kubectl: {len(failed)} of {len(outcomes)} failed; the other client: {client.zeros} updates of 0 in {len(client.streams)} writes"
    )
    faults = [f"{len(failed)} of {len(outcomes)} writes by kubectl failed: {it}" for it in failed[:1]]
    return faults + [f"the cache sent {client.zeros} WINDOW_UPDATEs of 0"] * bool(client.zeros)


main(large_writes)
