"""While one of two kube-apiservers behind a balancer shuts down, services are listed and watched within a few seconds, as at the other.

The cache's kubeconfig names the balancer. The kube-apiserver that shows the services gets SIGTERM: it closes its port, and keeps open
watches for a minute. CONTROL=1 gives the cache both addresses in `--apiservers`.
"""

import os
import socket
import threading
import time

from rig import API, BASE, BROKEN, CACHE, DEFAULT, SPARE, main, need, send, until

SERVICES, OTHER_API, PATIENCE = f"{DEFAULT}/services", BASE + 10, 20


def balance(listener):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            sink.close()

    while True:
        client = listener.accept()[0]
        for port in (API, OTHER_API):
            try:
                server = socket.create_connection(("127.0.0.1", port))
            except OSError:
                continue
            for ends in ((client, server), (server, client)):
                threading.Thread(target=pump, args=ends, daemon=True).start()
            break


def draining_apiserver_stalls_services(rig):
    threading.Thread(target=balance, args=(socket.create_server(("127.0.0.1", SPARE)),), daemon=True).start()
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    if os.environ.get("CONTROL") == "1":
        rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{API},https://127.0.0.1:{OTHER_API}")
    cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(SPARE, "tidemark")))
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, SERVICES).headers, 30), "services do not come from memory")
    rig.wait_ready("api2", rig.spawn("api2", *rig.api_argv(OTHER_API)), lambda: rig.call(OTHER_API, "/readyz"))
    time.sleep(2)
    rig.api.terminate()
    need(until(lambda: rig.call(API, "/readyz").status == 0, 20), "kube-apiserver keeps its port")
    time.sleep(2)
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
    revision = rig.call(OTHER_API, SERVICES).json()["metadata"]["resourceVersion"]
    watch, heard = send(rig.connect(CACHE, timeout=100), f"{SERVICES}?watch=1&resourceVersion={revision}"), []
    need(watch.status == 200, f"the watch gave {watch.status}")
    made = rig.call(CACHE, SERVICES, "POST", {"metadata": {"name": "new"}, "spec": {"ports": [{"port": 80}]}})
    need(made.status == 201, f"the write gave {made.status}")
    began = time.monotonic()

    def listen():
        try:
            watch.readline()
        except BROKEN:
            pass
        heard.append(time.monotonic() - began)

    threading.Thread(target=listen, daemon=True).start()
    refusals = []
    while (status := rig.call(CACHE, "/api/v1/services").status) != 200 and time.monotonic() - began < 90:
        refusals.append((status, rig.call(CACHE, "/readyz").status))
    took = time.monotonic() - began
    until(lambda: heard, 5)
    print(
        f"  the first list came after {took:.0f} s, and the event after {heard and round(heard[0])} s; lists and /readyz meanwhile: {refusals}"
    )
    return (
        [f"services could not be listed or watched for {took:.0f} s, while the other kube-apiserver served them"] if took > PATIENCE else []
    )


main(draining_apiserver_stalls_services)
