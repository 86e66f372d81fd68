"""What the trials share: marks and the verdict, a cluster in namespaces of its own, its faults, and a simulated fleet.

A case is a function that takes a rig and returns its findings. Anything that it raises is a failed set-up.
Exit 1: the fault is there. 0: it is gone. 2: the set-up failed.
"""

from __future__ import annotations

import http.client
import json
import math
import os
import re
import resource
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from alone import BASE, BROKEN, TIDEMARK, need, until
from etcdrig import ETCD

HERE = Path(__file__).resolve().parent
ROOT = Path.cwd()
SCRIPT = Path(sys.argv[0]).stem
CONTROL = os.environ.get("CONTROL") == "1"
OK, FAULT, SETUP_FAILED = 0, 1, 2
OPEN_FILES = 20_000  # HAProxy sizes itself by this.


# Marks


class Finding(NamedTuple):
    is_right: bool
    text: str


def duration(seconds: float) -> str:
    if math.isinf(seconds):
        return "unfinished"
    return f"{seconds * 1000:.0f} ms" if seconds < 1 else f"{seconds:.1f} s"


def in_time(what: str, seconds: float, control: float, *, floor: float, times: float, against: str = "before") -> Finding:
    """The mark is `times` the control from the same run, and at least `floor` seconds.

    A control so slow that it would triple the floor could hide the fault, and so gives no verdict.
    """
    mark = max(floor, times * control)
    need(mark <= 3 * floor, f"the machine is too busy to judge: {what} took {duration(control)} {against}")
    return Finding(seconds <= mark, f"{what} {duration(seconds)} ({duration(control)} {against}, mark {duration(mark)})")


# Servers and their faults


def run(*argv: object, stdin: str = "", **options: Any) -> str:
    """The output of a program that must succeed."""
    done = subprocess.run([str(word) for word in argv], input=stdin, capture_output=True, text=True, timeout=120, **options)
    need(done.returncode == 0, f"{' '.join(map(str, argv))[:100]} exited with {done.returncode}: {done.stderr[-300:]}")
    return done.stdout


class Server:
    """One process. It is on loopback until it is given a machine: a network namespace with one link."""

    def __init__(self, cluster: Cluster, name: str, number: int) -> None:
        self.cluster, self.name, self.number = cluster, name, number
        self.host, self.port = "127.0.0.1", BASE + number
        self.on_its_machine: list[str] = []
        self.argv: list[object] = []
        self.is_starved = False

    @property
    def url(self) -> str:
        return f"{self.cluster.scheme}://{self.host}:{self.port}"

    def start(self) -> None:
        self.process = self.cluster.spawn(self.name, *self.on_its_machine, *self.argv)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get(self, path: str, timeout: float = 2) -> tuple[int, bytes]:
        """A GET as the administrator. Status 0 is a broken connection or a timeout."""
        if self.cluster.keys:
            conn = http.client.HTTPSConnection(self.host, self.port, timeout=timeout, context=self.cluster.tls)
        else:
            conn = http.client.HTTPConnection(self.host, self.port, timeout=timeout)
        try:
            conn.request("GET", path)
            answer = conn.getresponse()
            return answer.status, answer.read()
        except BROKEN as error:
            return 0, repr(error).encode()
        finally:
            conn.close()

    def wait_ready(self) -> None:
        until(lambda: self.process.poll() is not None or self.get("/readyz")[0] == 200, 60)
        need(self.get("/readyz", 10)[0] == 200, f"{self.name} did not get ready: {self.cluster.log(self.name)[-300:]}")

    def metric(self, name: str) -> float:
        lines = [line for line in self.get("/metrics", 10)[1].decode().splitlines() if line.startswith((name + " ", name + "{"))]
        need(lines, f"{self.name} did not give the metric {name}")
        return sum(float(line.split()[-1]) for line in lines)

    def give_machine(self, round_trip_ms: float = 0) -> None:
        """The link is named as the server is on this side, and `far` on the server's."""
        name = self.name
        self.gateway, self.host = f"10.9.{self.number}.1", f"10.9.{self.number}.2"
        self.on_its_machine = ["ip", "netns", "exec", name]
        run("ip", "netns", "add", name)
        if round_trip_ms:
            run("cc", "-O2", "-pthread", "-o", self.cluster.dir / "delay", HERE / "delay.c")
            self.cluster.spawn("delay", self.cluster.dir / "delay", name, "far", round_trip_ms / 2)
            need(until(lambda: "ready" in self.cluster.log("delay"), 10), f"no delaying link: {self.cluster.log('delay')}")
            options = "mtu 9000 txqueuelen 20000"
        else:
            run("ip", "link", "add", name, "type", "veth", "peer", "name", "far")
            options = ""
        outside = [f"link set far netns {name}", f"addr add {self.gateway}/24 dev {name}", f"link set {name} {options} up"]
        inside = [
            f"addr add {self.host}/24 dev far",
            f"link set far {options} up",
            "link set lo up",
            f"route add default via {self.gateway}",
        ]
        run("ip", "-batch", "-", stdin="\n".join(outside))
        run("ip", "-netns", name, "-batch", "-", stdin="\n".join(inside))

    def reboot(self) -> None:
        """Starts it again on a machine that remembers no connection, and has closed none."""
        run("ip", "link", "delete", self.name)
        self.kill()
        run("ip", "netns", "delete", self.name)
        self.give_machine()
        self.start()

    def totals(self) -> tuple[int, int, float]:
        """The bytes that its machine has sent and received, and its seconds of processor time."""
        counts = json.loads(run("ip", "-json", "-stats", "link", "show", self.name))[0]["stats64"]
        ticks = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return counts["rx"]["bytes"], counts["tx"]["bytes"], sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")

    def lose(self, percent: int) -> None:
        """The network loses that share of its packets each way. They are dropped where they arrive, so that no sender is told."""
        for where, link in (([], self.name), (self.on_its_machine, "far")):
            table = f"inet loss{self.number}"
            rules = [f"add table {table}", f"flush table {table}", f"add chain {table} c {{ type filter hook prerouting priority 0; }}"]
            if percent:
                rules.append(f'add rule {table} c iifname "{link}" numgen random mod 100 <= {percent - 1} drop')
            run(*where, "nft", "-f", "-", stdin="\n".join(rules) + "\n")

    def limit_sending(self, bytes_per_second: float | None) -> None:
        shape(self.on_its_machine, "far", bytes_per_second)

    def limit_receiving(self, bytes_per_second: float | None) -> None:
        shape([], self.name, bytes_per_second)

    def starve(self, share: float) -> None:
        """Lets it run for only that share of every 100 ms, as a CPU quota does, until it is healed."""

        def stop_and_go() -> None:
            while self.is_starved:
                self.process.send_signal(signal.SIGSTOP)
                time.sleep(0.1 * (1 - share))
                self.process.send_signal(signal.SIGCONT)
                time.sleep(0.1 * share)

        self.is_starved = True
        threading.Thread(target=stop_and_go, daemon=True).start()

    def heal(self) -> None:
        self.is_starved = False
        self.lose(0)
        self.limit_sending(None)
        self.limit_receiving(None)


def shape(where: list[str], link: str, bytes_per_second: float | None) -> None:
    """Gives one direction of a link that speed and 50 ms of queue. None lifts the limit."""
    if bytes_per_second:
        run(*where, *f"tc qdisc replace dev {link} root tbf rate {bytes_per_second:.0f}bps burst 80k latency 50ms".split())
    elif "tbf" in run(*where, "tc", "qdisc", "show", "dev", link):
        run(*where, "tc", "qdisc", "delete", "dev", link, "root")


class Use(NamedTuple):
    sent: float
    received: float
    cores: float


def measure_use(servers: list[Server], seconds: float) -> dict[Server, Use]:
    """Watches them for that long, and gives the bytes a second and the cores of each."""
    before, began = {server: server.totals() for server in servers}, time.monotonic()
    time.sleep(seconds)
    after, took = {server: server.totals() for server in servers}, time.monotonic() - began
    return {server: Use(*((new - old) / took for old, new in zip(before[server], after[server]))) for server in servers}


class Cluster:
    """Servers in network, process and mount namespaces that end with the case. Its files are in memory, so that no disk's noise shows."""

    def __init__(self) -> None:
        need(os.getpid() == 1, "a cluster needs namespaces of its own")
        run("mount", "--no-mtab", "-t", "tmpfs", "tmpfs", "/run")  # Private to this case. `ip netns` keeps its names there.
        run("ip", "link", "set", "lo", "up")
        resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILES, OPEN_FILES))
        for setting, value in {
            "ipv4/ip_forward": 1,
            "core/somaxconn": 65535,
            "ipv4/ip_local_reserved_ports": f"{BASE}-{BASE + 99}",
        }.items():
            Path("/proc/sys/net", setting).write_text(str(value))
        self.dir = Path(tempfile.mkdtemp(prefix="tidemark-trial-", dir="/run"))
        os.environ["TMPDIR"] = str(self.dir)
        self.servers: list[Server] = []

    def close(self) -> None:
        if os.environ.get("LOGS"):
            for log in sorted(self.dir.glob("*.log")):
                lines = log.read_text().splitlines()
                print(f"--- {log.name}", *(line[:300] for line in (lines if log.stem == "bench" else lines[-15:])), sep="\n")

    def spawn(self, name: str, *argv: object, **options: Any) -> subprocess.Popen:
        """The process is detached, so that a kernel which groups processes gives it a share of the processors for itself."""
        with open(self.dir / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options}
            return subprocess.Popen(["setsid", *map(str, argv)], cwd=self.dir, **options)

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text()

    def start(self, **layout: Any) -> None:
        self.lay_out(**layout)
        self.start_servers()

    def lay_out(
        self,
        stores: int = 1,
        caches: int = 1,
        edges: int = 0,
        etcd: bool = False,
        machines: bool = False,
        balancer: bool = False,
        keys: str = "",
        threads: int = 2,
        cache_flags: tuple[str, ...] = (),
    ) -> None:
        """`machines` gives each server a link of its own. `keys` turns TLS on: p256 or rsa. `threads` is for each cache and edge."""
        self.is_etcd, self.keys, self.threads, self.cache_flags = etcd, keys, threads, cache_flags
        self.scheme = "https" if keys else "http"
        self.balancer = f"{self.scheme}://127.0.0.1:{BASE}" if balancer else ""
        self.credentials: dict[str, str] = {}
        self.stores, self.caches, self.edges = self.add("store", stores), self.add("cache", caches), self.add("edge", edges)
        if machines:
            for server in self.servers:
                server.give_machine()

    def add(self, role: str, count: int) -> list[Server]:
        added = [Server(self, f"{role}-{n}", len(self.servers) + n) for n in range(1, count + 1)]
        self.servers += added
        return added

    def start_servers(self) -> None:
        if self.keys:
            self.make_certificates()
        for tier in (self.stores, self.caches, self.edges):
            for server in tier:
                server.argv = self.store_argv(server) if tier is self.stores else self.cache_argv(server)
                server.start()
            if tier is self.stores and tier and not self.is_etcd:
                self.found()
            for server in tier:
                server.wait_ready()
        if self.balancer:
            self.start_balancer()

    def found(self) -> None:
        """Releases before 0.7.0 refuse the command, and need none."""
        security = flags(**{what: self.credentials[what] for what in ("ca", "cert", "key")}) if self.keys else ["--insecure"]
        self.spawn("found", TIDEMARK, "found", "--endpoints", self.stores[0].url, *security).wait()

    def store_argv(self, server: Server) -> list[object]:
        if self.is_etcd:
            peers = {member.name: f"http://{member.host}:{member.port + 50}" for member in self.stores}
            return [ETCD] + flags(
                name=server.name,
                data_dir=server.name,
                listen_client_urls=server.url,
                advertise_client_urls=server.url,
                listen_peer_urls=peers[server.name],
                initial_advertise_peer_urls=peers[server.name],
                initial_cluster=",".join(f"{name}={url}" for name, url in peers.items()),
            )
        members = ",".join(f"{member.name}={member.url}" for member in self.stores)
        own = flags(name=server.name, members=members, data_dir=server.name, history_bytes="512MiB")
        return [TIDEMARK, "store", *own, *self.listening(server)]

    def cache_argv(self, server: Server) -> list[object]:
        argv = ["env", f"TOKIO_WORKER_THREADS={self.threads}", TIDEMARK, "cache", "--upstream", urls(self.stores)]
        if server in self.edges:
            argv += ["--edge", "--full-caches", urls(self.caches)]
        return [*argv, *self.listening(server), *self.cache_flags]

    def listening(self, server: Server) -> list[str]:
        security = flags(ca="pki/ca.crt", cert=f"pki/{server.name}.crt", key=f"pki/{server.name}.key") if self.keys else ["--insecure"]
        return [f"--listen=0.0.0.0:{server.port}", *security]

    def make_certificates(self) -> None:
        pki = self.dir / "pki"
        hosts = flags(store=urls(self.stores), cache=urls(self.caches), edge=urls(self.edges), balancer=self.balancer)
        run(TIDEMARK, "bench", "steady", "--set", f"tls={self.keys}", "--observe", "--certificates", pki, *hosts, cwd=self.dir)
        self.credentials = {what: str(pki / file) for what, file in json.loads((pki / "credentials.json").read_text()).items() if file}
        self.tls = ssl.create_default_context(cafile=self.credentials["ca"])
        self.tls.load_cert_chain(self.credentials["cert"], self.credentials["key"])
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def start_balancer(self) -> None:
        backends = [f"{server.host}:{server.port}" for server in self.edges or self.caches]
        shipped = run(ROOT / "scripts/haproxy-config", f"127.0.0.1:{BASE}", *backends)
        (self.dir / "haproxy.cfg").write_text("global\n    nbthread 2\n" + shipped)
        run("sysctl", "--load=" + str(ROOT / "deploy/haproxy-sysctl.conf"))  # It applies only to this network namespace.
        process = self.spawn("haproxy", "haproxy", "-db", "-f", "haproxy.cfg")
        time.sleep(2)  # Its checks have to pass a few times.
        need(process.poll() is None, f"HAProxy did not start: {self.log('haproxy')[-300:]}")

    def build_flood(self) -> None:
        """Call it before anything is timed."""
        own = {name: str(self.dir / name.lower()) for name in ("GOCACHE", "GOPATH", "XDG_CONFIG_HOME")}
        env = os.environ | own | {"CGO_ENABLED": "0", "GOTOOLCHAIN": "local"}
        run("go", "build", "-o", "flood", HERE / "flood.go", cwd=self.dir, env=env)


def urls(servers: list[Server]) -> str:
    return ",".join(server.url for server in servers)


def flags(**values: object) -> list[str]:
    """flags(data_dir="d") is ["--data-dir=d"]. Empty values are left out."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value]


# Clients


class GrpcAnswer(NamedTuple):
    """A status that never came is None."""

    http_status: int | None
    status: int | None
    body: bytes


def grpc_call(port: int, method: str, message: bytes, content_type: str = "application/grpc") -> GrpcAnswer:
    """One call on loopback, by a client that hides nothing and retries nothing."""
    argv = ["curl", "-s", "--noproxy", "*", "--max-time", "10", "--http2-prior-knowledge", "--dump-header", "/dev/stderr"]
    argv += ["-H", f"content-type: {content_type}", "-H", "te: trailers", "--data-binary", "@-", f"http://127.0.0.1:{port}{method}"]
    done = subprocess.run(argv, input=b"\0" + len(message).to_bytes(4, "big") + message, capture_output=True)
    statuses = (re.search(pattern, done.stderr) for pattern in (rb"HTTP/2 (\d+)", rb"grpc-status: (\d+)"))
    return GrpcAnswer(*(int(found[1]) if found else None for found in statuses), done.stdout)


class Flood:
    """The clients of flood.go, which share a certificate that is issued for them. `options` are its flags."""

    def __init__(self, cluster: Cluster, user: str, role: str = "reader", **options: object) -> None:
        self.cluster, self.user = cluster, user
        if not (cluster.dir / f"pki/{user}.crt").exists():
            run(TIDEMARK, "certs", "--dir", cluster.dir / "pki", f"--{role}", user)
        argv = flags(ca="pki/ca.crt", cert=f"pki/{user}.crt", key=f"pki/{user}.key", **options)
        self.process = cluster.spawn(user, "env", "GOMAXPROCS=4", "./flood", *argv, stdout=subprocess.PIPE)

    def finish(self, may_starve: bool = False) -> Flood:
        """Waits for its end. A flood whose requests were wrong, or of which nothing was served, has tested nothing."""
        output = self.process.communicate(timeout=90)[0]
        need(self.process.returncode == 0, f"the flood failed: {self.cluster.log(self.user)[-300:]}")
        report = json.loads(output)
        self.outcomes: dict[str, int] = report["outcomes"]
        self.median: float = report.get("median_seconds", math.inf)
        print(f"  {self.user}: {self.outcomes}")
        need(not any(outcome.startswith("invalid") for outcome in self.outcomes), f"the flood's requests are wrong: {self.outcomes}")
        need(may_starve or "served" in self.outcomes, f"nothing of the flood was served: {self.outcomes}")
        return self


def workload(pods: int, writes: int, agents: int, controllers: int = 0, lists: int = 0, more: str = "") -> str:
    """Pods of 5 KB and their writes a second, agents that watch a node's pods, controllers that watch all, and node lists a second."""
    text = f"""
        nodes = {agents}
        drain_seconds = 10
        collections.pods = {{ objects = {pods}, writes_per_second = {writes} }}
        clients.after_break = "resume"
        readers.agents = {{ count = {agents}, select = "node" }}
    """
    if controllers:
        text += f"readers.controllers = {{ count = {controllers}, bulk = true }}\n"
    if lists:
        text += f'readers.lists = {{ count = 100, action = "list", select = "node", rate = {lists} }}\n'
    return text + more + phase("sync", 3, "wait_for_fresh_seconds = 40")


def phase(name: str, seconds: float, *settings: str) -> str:
    return "\n".join(["", "[[phase]]", f'name = "{name}"', f"seconds = {seconds}", *settings, ""])


class Fleet:
    """`tidemark bench`, playing a workload and its phases against the cluster. An event counts in the phase of its write."""

    def __init__(self, cluster: Cluster, *toml: str) -> None:
        def process(server: Server) -> dict[str, object]:
            return {"name": server.name, "pid": server.process.pid, "argv": server.process.args}

        self.cluster = cluster
        stores = [process(it) | {"endpoint": it.url, "data_dir": it.name} for it in cluster.stores]
        caches = [process(it) | {"http": it.url, "edge": it in cluster.edges} for it in cluster.caches + cluster.edges]
        (cluster.dir / "cluster.json").write_text(json.dumps({**cluster.credentials, "stores": stores, "caches": caches}))
        (cluster.dir / "workload.toml").write_text("".join(toml))
        argv = flags(cluster="cluster.json", json="bench.json", balancer=cluster.balancer)
        self.process = cluster.spawn("bench", TIDEMARK, "bench", "workload.toml", *argv)

    def wait_for(self, name: str) -> None:
        """Returns when that phase has begun."""

        def has_begun() -> bool:
            return f"phase {name} starts" in self.cluster.log("bench")

        until(lambda: has_begun() or self.process.poll() is not None, 120)
        need(has_begun(), f"the simulator did not reach the phase {name}: {self.cluster.log('bench')[-300:]}")

    def finish(self) -> None:
        self.process.wait(timeout=150)
        results = self.cluster.dir / "bench.json"
        need(results.exists(), f"the simulator gave no results: {self.cluster.log('bench')[-300:]}")
        self.results = json.loads(results.read_text())

    def figures(self, name: str, group: str) -> dict[str, float]:
        """A group's figures in that phase. crates/bench/README.md says what they mean."""
        groups = next(it["groups"] for it in self.results["phases"] if it["name"] == name)
        return {figure: float(value) for figure, value in groups.get(group, {}).items()}

    def event_delay(self, name: str, group: str, percentile: str = "p99") -> float:
        """Seconds from a write to its event, whether that came live or after a resume. Infinite if none came."""
        figures = self.figures(name, group)
        ways = (f"delivery_{percentile}_ms", f"backlog_{percentile}_ms")
        return max((figures[way] for way in ways if way in figures), default=math.inf) / 1000

    def read_time(self, name: str, group: str, percentile: str = "p99") -> float:
        return self.figures(name, group).get(f"read_{percentile}_ms", math.inf) / 1000

    def promises(self) -> Finding:
        """An event that never came is in no percentile, but shows here."""
        counts = {kind: violation["count"] for kind, violation in self.results["verdict"]["violations"].items()}
        broken = [
            f"events never came to {count} of the watchers" if kind == "gap" else f"{count} times {kind}" for kind, count in counts.items()
        ]
        return Finding(not broken, ", ".join(broken) or "no promise broken")


# The verdict

Case = Callable[[Any], list[Finding]]
Outcome = tuple[int, str]


def play(case: Case, make_rig: Callable[[], Any]) -> Outcome:
    rig = None
    try:
        need(TIDEMARK.is_file(), f"there is no {TIDEMARK}")
        rig = make_rig()
        for port in range(BASE, BASE + 20):
            socket.create_server(("127.0.0.1", port)).close()
        findings = case(rig)
        wrong = [finding for finding in findings if not finding.is_right]
        for finding in findings:
            print(f"  {'right' if finding.is_right else 'WRONG'}: {finding.text}", flush=True)
        return FAULT if wrong else OK, ", ".join(finding.text for finding in wrong or findings)
    except Exception as error:
        traceback.print_exc()
        return SETUP_FAILED, f"set-up failed: {error!r}"
    finally:
        if rig:
            rig.close()


def play_in_namespaces(names: list[str]) -> list[Outcome]:
    """Runs the script again for each case, side by side. However this process ends, the kernel then ends all that they started."""
    isolated = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "env": os.environ | {"TRIAL_IS_ISOLATED": "1"}}
    children = [subprocess.Popen([*isolated, sys.executable, "-B", "-u", sys.argv[0], name], **options) for name in names]
    outcomes = []
    for child in children:
        output, mark, outcome = child.communicate()[0].partition("OUTCOME ")
        print(output, end="")
        outcomes.append(tuple(json.loads(outcome.splitlines()[0])) if mark else (SETUP_FAILED, f"no outcome: {output[-200:]!r}"))
    return outcomes


def main(*cases: Case, rig: Callable[[], Any] = Cluster) -> NoReturn:
    """Runs every case, or those named on the command line, each on a fresh rig. Exits with the verdict."""
    by_name = {case.__name__.replace("_", "-"): case for case in cases}
    names = sys.argv[1:] or list(by_name)
    if os.environ.get("TRIAL_IS_ISOLATED"):
        print("OUTCOME", json.dumps(play(by_name[names[0]], rig)), flush=True)
        os._exit(0)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        need(set(names) <= set(by_name), f"the cases are {', '.join(by_name)}")
        outcomes = play_in_namespaces(names) if rig is Cluster else [play(by_name[name], rig) for name in names]
    except (Exception, KeyboardInterrupt) as error:
        print(f"SET-UP FAILED {SCRIPT}: {error!r}")
        sys.exit(SETUP_FAILED)
    codes = [code for code, _ in outcomes]
    code = FAULT if FAULT in codes else max(codes)
    texts = [f"[{name}] {text}" if len(cases) > 1 else text for name, (_, text) in zip(names, outcomes)]
    print(f"{('OK', 'FAULT', 'SET-UP FAILED')[code]} {SCRIPT}: {'; '.join(texts)}", flush=True)
    os._exit(code)
