"""A TLS client that puts a port or brackets in its server name is served, as at kube-apiserver."""

import socket
import ssl

from rig import API, CACHE, main, need

NAMES = ("control.example:6443", "127.0.0.1:6443", "[fd00::10]")


def is_served(rig, port, name):
    context = rig.tls()
    context.check_hostname = False
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5), server_hostname=name) as tls:
            tls.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
            return b" 200 " in tls.recv(100)
    except ssl.SSLError:
        return False


def check(rig):
    rig.start()
    need(all(is_served(rig, API, name) for name in NAMES), "kube-apiserver refuses one")
    return [f"the handshake fails for the name {name}" for name in NAMES if not is_served(rig, CACHE, name)]


main(check)
