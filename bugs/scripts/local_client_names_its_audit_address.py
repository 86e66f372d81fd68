"""Right: if the last of an audit event's sourceIPs is a balancer in --proxy-protocol-from, the one before is the client (docs/clients.md).

A caller at 127.1.0.2, on the balancer's machine, dials the balancer's first internal address, and begins with a PROXY header that names
127.1.0.1. Its event must not look like one of that address. CONTROL=1 sends the same bytes to the balancer's public address.
"""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
FOR_NODES = BASE + 6
CALLER, OTHER = "127.1.0.2", "127.1.0.1"


def check(rig):
    rig.cache_flags = ("--audit-log-path", "audit.log", "--proxy-protocol-from", "127.0.0.1")
    rig.start()
    listen, lua = f"127.0.0.1:{FOR_NODES}", Path("deploy/haproxy.lua").resolve()
    text = rig.run(TIDEMARK, "balancer", "config", "--listen", listen, "--caches", f"127.0.0.1:{CACHE}", "--lua", lua).decode()
    (rig.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + text)
    rig.spawn("haproxy", "haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg")
    internal = re.search(r"bind (\S+) accept-proxy", text)[1]

    def sources(address, source, header=""):
        try:
            if address.startswith("abns@"):
                (stream := socket.socket(socket.AF_UNIX)).connect(f"\0{address[5:]}".ljust(108, "\0"))
            else:
                stream = socket.create_connection((address.partition(":")[0], FOR_NODES), 10, (source, 0))
            stream.sendall(header.encode())
            conn = rig.connect(FOR_NODES)
            conn.sock = rig.tls().wrap_socket(stream, server_hostname="127.0.0.1")
        except OSError:
            return None
        answer = ask(conn, f"{DEFAULT}/secrets")
        if not answer.headers["Tidemark-Revision"]:
            return None
        events = lambda: [it for it in (rig.dir / "audit.log").read_text().splitlines() if answer.headers["Audit-Id"] in it]
        need(lines := until(events, 10), "no event")
        return json.loads(lines[0])["sourceIPs"]

    honest = until(lambda: sources(listen, OTHER), 40)
    need(honest == [OTHER, "127.0.0.1"], "the balancer does not name its client")
    named = sources(listen if CONTROL else internal, CALLER, f"PROXY TCP4 {OTHER} 127.0.0.1 1 {FOR_NODES}\r\n")
    return [f"a read by {CALLER} is logged with {named}, just as one by {OTHER}"] * (named == honest)


main(check)
