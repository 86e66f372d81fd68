"""Behind a balancer, no request waits for ever at a frozen kube-apiserver (docs/kubernetes-operations.md).

The cache's own connections lead to the first of two kube-apiservers, and that of a caller with a token to the second, which then freezes.
The balancer turns to the first, and leaves open connections alone. The caller's next read must be answered within 30 s.
CONTROL=1 kills the second instead.
"""

import contextlib

from rig import *

API2, BALANCER = BASE + 10, BASE + 11


class Balancer:
    def __init__(self):
        self.target = API
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", BALANCER))], daemon=True).start()

    def accept(self, listener):
        while client := listener.accept()[0]:
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.target))
                for ends in ((client, server), (server, client)):
                    threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def read_with_token(rig):
    conn = http.client.HTTPSConnection("127.0.0.1", CACHE, context=ssl.create_default_context(cafile=rig.dir / "ca.crt"), timeout=30)
    return ask(conn, "/api", headers=[("Authorization", f"Bearer {CACHE_TOKEN}")])


def check(rig):
    balancer = Balancer()
    rig.cache_flags = ("--apiservers", f"https://127.0.0.1:{BALANCER}")
    rig.start()
    second = rig.spawn("api2", *rig.api_argv(API2))
    rig.wait_ready("api2", second, lambda: rig.call(API2, "/readyz"))
    balancer.target = API2
    first = read_with_token(rig)
    balancer.target = API
    need(first.status == 200 and f":{API2}".encode() in first.body, f"the second kube-apiserver did not answer: {first}")
    second.send_signal(signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGSTOP)
    began = time.monotonic()
    answer = read_with_token(rig)
    print(f"  status {answer.status} after {time.monotonic() - began:.1f} s")
    return [f"a read with a token got {answer.status} {answer.body[:100]!r}"] * (answer.status != 200)


main(check)
