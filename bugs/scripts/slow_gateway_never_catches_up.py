"""A slow cache that leaves a busy kube-apiserver catches up by a watch at the next, and not by a request for each write.

12,000 pods of 3 KB get 3,000 writes a second, and the cache runs for 10 ms in every 40. It reaches kube-apiserver at two addresses,
and the one that it follows sends nothing for 8 s, as in a long garbage collection. CONTROL=1 holds nothing back.
"""

import multiprocessing
import os
import signal
import socket
import struct
import threading
import time

import h2lite
from rig import API, CACHE, DEFAULT, SPARE, STORE, field, main, need, until

PODS, RATE, SILENCE = 12_000, 3000, 8
GRPC = {"content-type": "application/grpc", "te": "trailers"}
FORKS = multiprocessing.get_context("fork")


def write(template, written):
    def put(number):
        name = f"pod-{number % PODS:06}"
        message = field(1, f"/registry/pods/default/{name}") + field(2, template.replace(b"pod-xxxxxx", name.encode()))
        return client.open("/etcdserverpb.KV/Put", "POST", struct.pack(">BI", 0, len(message)) + message, GRPC, ends=True)

    client, began = h2lite.Client(STORE), time.monotonic()
    while True:
        due = min(written.value + 300, int((time.monotonic() - began) * RATE))
        streams = [put(number) for number in range(written.value, due)]
        time.sleep(0.005)
        while not all(it.ending for it in streams):
            time.sleep(0.001)
        written.value = due


def relay(port, is_silent, carried):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 20):
                while is_silent.value:
                    time.sleep(0.01)
                carried.value += len(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    listener = socket.create_server(("127.0.0.1", port))
    while True:
        pair = listener.accept()[0], socket.create_connection(("127.0.0.1", API))
        for ends in (pair, pair[::-1]):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=ends, daemon=True).start()


def slow_down(pid):
    while True:
        for sent, seconds in (signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01):
            os.kill(pid, sent)
            time.sleep(seconds)


def stored_pod(rig):
    env = [{"name": f"E{number}", "value": "v" * 20} for number in range(26)]
    containers = [{"name": f"c{number}", "image": "i", "env": env} for number in range(3)]
    rig.write(f"{DEFAULT}/pods", {"metadata": {"name": "pod-xxxxxx"}, "spec": {"containers": containers}})
    rig.write(f"{DEFAULT}/pods/pod-xxxxxx", {"metadata": {"managedFields": [{}]}}, "PATCH")
    return rig.etcdctl("get", "/registry/pods/default/pod-xxxxxx", "--print-value-only")[:-1]


def judge(rig):
    def is_fresh():
        return "Tidemark-Revision" in rig.call(CACHE, "/api/v1/pods?limit=1").headers

    rig.api_flags = ("--disable-admission-plugins=ServiceAccount",)
    rig.start_etcd("--quota-backend-bytes=8000000000")
    rig.start_api()
    rig.grant_cache_rights()
    written = FORKS.RawValue("q", 0)
    FORKS.Process(target=write, args=(stored_pod(rig), written)).start()
    relays = [(port, FORKS.RawValue("b", 0), FORKS.RawValue("q", 0)) for port in (SPARE, SPARE + 1)]
    for args in relays:
        FORKS.Process(target=relay, args=args).start()
    need(until(lambda: written.value > PODS, 60), "etcd does not take the pods")
    rig.cache_flags = ["--apiservers", ",".join(f"https://127.0.0.1:{port}" for port, _, _ in relays)]
    rig.start_cache()
    need(until(is_fresh, 30), "pods do not come from memory")
    time.sleep(2)

    _, is_silent, _ = max(relays, key=lambda it: it[2].value)
    lists, began = rig.lists_served("pods"), time.monotonic()
    FORKS.Process(target=slow_down, args=(rig.cache.pid,)).start()
    is_silent.value = os.environ.get("CONTROL") != "1"
    time.sleep(SILENCE)
    is_silent.value = False
    if not until(is_fresh, 60):
        return ["the cache has served no pods for a minute"]
    fetches = rig.lists_served("pods") - lists
    print(f"  pods were fresh {time.monotonic() - began:.1f} s after the silence began, and {fetches} had been fetched")
    return [f"the cache fetched {fetches} versions one by one"] if fetches > 1000 else []


def slow_gateway_never_catches_up(rig):
    try:
        return judge(rig)
    finally:
        for child in multiprocessing.active_children():
            child.kill()


main(slow_gateway_never_catches_up)
