"""A client that stops reading costs only its own answers, and holds up nobody else. Default settings.

There are 18,000 pods of 4 KB. At an edge, 16 controllers watch all pods, which the edge passes on, and one pod changes five times a second. Then another
client begins 150 lists of all pods, and reads none of them. For 45 s each controller must get each change within 5 s and keep
its watch, and a further list must be answered.
CONTROL=1 begins those 150 lists at the full cache itself.
"""

import threading

from bulk import *

WATCH = "/api/v1/pods?watch=true&sendInitialEvents=false&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true"
STALLED = 150


def check(rig):
    rig.store()
    fill(STORE, ((f"/registry/pods/big/p{i}", pod(f"p{i}", "elsewhere", 4000)) for i in range(18_000)))
    rig.cache(FULL)
    edge = rig.cache(EDGE, "--edge", "--full-caches", url(FULL))
    heard, ended, stalled, listed = {}, [], [], []

    def follow(nth, watch):
        try:
            for _ in watch:
                heard[nth] = time.monotonic()
        except BROKEN:
            pass
        heard.pop(nth, None)
        ended.append(round(time.monotonic() - began))

    def list_once():
        asked, (code, _body) = time.monotonic(), get(EDGE, "/api/v1/pods?limit=1", 40)
        listed.append((code, round(time.monotonic() - asked)))

    for nth in range(16):
        threading.Thread(target=follow, args=(nth, begin(EDGE, WATCH, 90)), daemon=True).start()
    need(metric(EDGE, "tidemark_cache_passed_on_reads_total") == 16, "the watches are not passed on")
    began, writer, silence = time.monotonic(), h2lite.Client(STORE), 0
    for _ in range(STALLED):
        stalled.append(socket.create_connection(("127.0.0.1", FULL if os.environ.get("CONTROL") else EDGE)))
        stalled[-1].sendall(b"GET /api/v1/pods HTTP/1.1\r\nHost: a\r\nUser-Agent: stalled\r\n\r\n")
    threading.Timer(8, list_once).start()
    while time.monotonic() - began < 45:
        call(writer, "KV/Put", field(1, "/registry/pods/default/p") + field(2, pod("p")))
        time.sleep(0.2)
        silence = max([silence] + [time.monotonic() - at for at in list(heard.values())])
    until(lambda: listed, 5)
    print(
        f"{STALLED} lists stalled; longest silence of a watch {silence:.1f} s; {len(ended)} of 16 watches broke, at {sorted(set(ended))} s;",
        f"a list of one pod (status, seconds): {listed}; the edge has {resident_mib(edge)} MiB",
    )
    faults = [f"other clients' watches got nothing for {silence:.0f} s"] if silence > 5 else []
    faults += [f"{len(ended)} of their 16 watches were cut"] if ended else []
    return faults + ([] if listed and listed[0][0] == 200 and listed[0][1] < 5 else ["another client's list of one pod hung or failed"])


main(check)
