"""Right: with an inherited socket a restart refuses nobody (docs/deployment.md, Restarts that refuse nobody).

A supervisor holds the port of a cache in front of kube-apiserver, and starts the next process when the last has ended. A write that takes
6 s is under way at SIGTERM. Other clients keep reading, each on a new connection. All must get 200, from either process.
CONTROL=1 leaves out the slow write.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
WRITE_SECONDS = 6


def check(rig):
    def start():
        supervisor = ("sh", "-c", 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 </dev/null', "sh")
        cache = rig.spawn("cache", *supervisor, *rig.cache_argv(rig.kubeconfig(API, "tidemark")), stdin=port)
        rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))
        return cache

    def write_slowly():
        body, conn = json.dumps({"metadata": {"name": "slow"}}).encode(), rig.connect(CACHE)
        conn.request("POST", f"{DEFAULT}/configmaps", body[:1], {"Content-Type": "application/json", "Content-Length": len(body)})
        time.sleep(WRITE_SECONDS)
        conn.send(body[1:])
        return conn.getresponse().status

    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    port = socket.create_server(("127.0.0.1", CACHE))
    cache, reads = start(), []
    with ThreadPoolExecutor(200) as pool:
        write = pool.submit((lambda: 201) if CONTROL else write_slowly)
        time.sleep(0.5)
        cache.terminate()
        while cache.poll() is None and len(reads) < 150:
            reads.append(pool.submit(rig.call, CACHE, DEFAULT))
            time.sleep(0.1)
        start()
    need(write.result() == 201, "the slow write failed")
    statuses = collections.Counter(it.result().status for it in reads)
    print(f"  {dict(statuses)}")
    refused = [it.result() for it in reads if it.result().status == 429]
    return [f"{len(refused)} of {len(reads)} reads got 429: {it.json()['message']}" for it in refused[:1]]


main(check)
