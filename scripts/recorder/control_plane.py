"""Runs etcd, kube-apiserver, the controller manager and the scheduler on loopback, and talks to them."""

import base64
import json
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

Json = dict[str, Any]

TOOLS = Path(__file__).resolve().parents[2] / "compat/.tools"
TOKEN = "recorder"
PATIENCE_SECONDS = 180
CONTROLLERS = "deployment,replicaset,statefulset,daemonset,job,endpointslice,serviceaccount,root-ca-cert-publisher"


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_SECONDS} s for {what}")
        time.sleep(0.5)


@dataclass
class ControlPlane:
    api_url: str
    etcd_url: str
    certificate: Path

    def request(self, method: str, path: str, body: Json | None = None) -> bytes:
        content_type = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": content_type}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.api_url + path, data, headers, method=method)
        try:
            with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=self.certificate)) as answer:
                return bytes(answer.read())
        except urllib.error.HTTPError as error:
            raise OSError(f"{method} {path}: {error.read().decode()}") from None

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        return dict(json.loads(self.request(method, path, body)))

    def stored(self, key: str, revision: str) -> bytes:
        query = {"key": base64.b64encode(key.encode()).decode(), "revision": revision}
        with urllib.request.urlopen(f"{self.etcd_url}/v3/kv/range", json.dumps(query).encode()) as answer:
            return base64.b64decode(json.load(answer)["kvs"][0]["value"])

    def is_ready(self) -> bool:
        try:
            return self.request("GET", "/readyz") == b"ok"
        except OSError:
            return False


def free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        return [held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


@contextmanager
def running(version: str) -> Iterator[ControlPlane]:
    """The programs' logs go to standard error."""
    programs = TOOLS / f"kubernetes-{version}"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))

        def start(program: Path, *flags: str) -> None:
            process = stack.enter_context(subprocess.Popen([program, *flags], cwd=directory))
            stack.callback(process.kill)

        api_port, etcd_port, peer_port = free_ports(3)
        plane = ControlPlane(f"https://127.0.0.1:{api_port}", f"http://127.0.0.1:{etcd_port}", directory / "apiserver.crt")
        subprocess.run(["openssl", "genrsa", "-out", directory / "accounts.key", "2048"], check=True)
        (directory / "tokens").write_text(f"{TOKEN},admin,1,system:masters\n")
        kubeconfig = {
            "clusters": [{"name": "own", "cluster": {"server": plane.api_url, "certificate-authority": str(plane.certificate)}}],
            "users": [{"name": "own", "user": {"token": TOKEN}}],
            "contexts": [{"name": "own", "context": {"cluster": "own", "user": "own"}}],
            "current-context": "own",
        }
        (directory / "kubeconfig").write_text(json.dumps(kubeconfig))
        start(
            TOOLS / "bin/etcd-3.5",
            "--unsafe-no-fsync",
            f"--listen-client-urls={plane.etcd_url}",
            f"--advertise-client-urls={plane.etcd_url}",
            f"--listen-peer-urls=http://127.0.0.1:{peer_port}",
        )
        start(
            programs / "kube-apiserver",
            f"--etcd-servers={plane.etcd_url}",
            "--etcd-compaction-interval=0",
            f"--secure-port={api_port}",
            "--bind-address=127.0.0.1",
            # It refuses to advertise loopback. Without a reconciler, nobody is told of this address.
            "--advertise-address=192.0.2.1",
            "--endpoint-reconciler-type=none",
            "--cert-dir=.",
            "--token-auth-file=tokens",
            "--service-account-key-file=accounts.key",
            "--service-account-signing-key-file=accounts.key",
            "--service-account-issuer=https://kubernetes.default.svc",
            "--service-cluster-ip-range=10.96.0.0/16",
            "--allow-privileged",
        )
        wait_until("kube-apiserver", plane.is_ready)
        common = ["--kubeconfig=kubeconfig", "--secure-port=0", "--leader-elect=false", "--kube-api-qps=500", "--kube-api-burst=500"]
        start(programs / "kube-controller-manager", *common, f"--controllers={CONTROLLERS}")
        start(programs / "kube-scheduler", *common)
        yield plane
