"""Records what a machine and its servers do during a benchmark, for scripts/fleet and scripts/fleet-record."""

import json
import lzma
import os
import re
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

SAMPLE_SECONDS = 0.5
SCRAPE_SECONDS = 1
PROFILE_HZ = 49
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def parse_metrics(page: str) -> dict[str, float]:
    pairs = (line.rsplit(" ", 1) for line in page.splitlines() if line.startswith("tidemark_") and "_bucket{" not in line)
    return {name.removeprefix("tidemark_"): float(value) for name, value in pairs}


def kernel_counters(file: str, group: str) -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net", file).read_text().splitlines() if line.startswith(group))
    return dict(zip(names, map(int, values), strict=True))


def processor_usage() -> dict[str, float]:
    user, nice, system, idle, on_disk, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"cpu": user + nice + system + hard + soft, "kernel": system, "interrupt": hard + soft}
    ticks |= {"idle": idle, "disk_wait": on_disk, "stolen": stolen}
    return {f"host_{name}_seconds_total": count / TICKS_PER_SECOND for name, count in ticks.items()}


def disk_usage() -> dict[str, float]:
    disks = [list(map(int, (disk / "stat").read_text().split())) for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    return {
        "host_disk_busy_seconds_total": sum(disk[9] for disk in disks) / 1000,
        "host_disk_read_mb_total": round(sum(disk[2] for disk in disks) * SECTOR_BYTES / 1e6, 1),
        "host_disk_written_mb_total": round(sum(disk[6] for disk in disks) * SECTOR_BYTES / 1e6, 1),
    }


class Machine:
    def __init__(self, other_host: str) -> None:
        """Its link is the one that leads to other_host."""
        route = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(other_host)])
        self.device = str(json.loads(route)[0]["dev"])
        self.ticks_by_process: dict[str, int] = {}
        self.ticks_by_program: Counter[str] = Counter()

    def machine_usage(self) -> dict[str, float]:
        return processor_usage() | disk_usage() | self.link_usage()

    def link_usage(self) -> dict[str, float]:
        tcp = kernel_counters("snmp", "Tcp:") | kernel_counters("netstat", "TcpExt:")
        devices = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        device = [int(count) for count in devices[self.device].split()]
        return {
            "host_received_mb_total": round(device[0] / 1e6, 1),
            "host_sent_mb_total": round(device[8] / 1e6, 1),
            "host_sent_packets_total": device[9],
            "host_dropped_packets_total": device[3] + device[11],
            "host_resent_segments_total": tcp["RetransSegs"],
            "host_connections_reset_total": tcp["TCPAbortOnData"] + tcp["TCPAbortOnClose"],
            "host_connections_timed_out_total": tcp["TCPAbortOnTimeout"],
            "host_segments_without_memory_total": tcp["TCPRcvQDrop"] + tcp["TCPOFODrop"],
        }

    def program_usage(self) -> dict[str, float]:
        """The processor time of all processes, by their program's name."""
        for process in Path("/proc").glob("[0-9]*"):
            # It may have ended since.
            with suppress(OSError):
                name, rest = (process / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                ticks = sum(map(int, rest.split()[11:13]))
                self.ticks_by_program[name.split("/")[0]] += max(0, ticks - self.ticks_by_process.get(process.name, 0))
                self.ticks_by_process[process.name] = ticks
        return {f"program_seconds_total:{name}": ticks / TICKS_PER_SECOND for name, ticks in self.ticks_by_program.items() if ticks}


class Sampler:
    def __init__(self, output: Path) -> None:
        output.mkdir(parents=True, exist_ok=True)
        self.samples, self.profile = output / "samples.jsonl", output / "perf.data"
        self.is_over = threading.Event()
        self.profiler: subprocess.Popen[bytes] | None = None

    def record(self, of: str, at: float, **contents: object) -> None:
        with self.samples.open("ab", buffering=0) as file:
            file.write(json.dumps({"of": of, "at": round(at, 2), **contents}).encode() + b"\n")

    def keep_sampling(self, of: str, read: Callable[[], dict[str, float]], seconds: float) -> None:
        """Records the values that have changed, in the background."""

        def repeat() -> None:
            last: dict[str, float] = {}
            while not self.is_over.wait(seconds - time.time() % seconds):
                # A process that is down has no values.
                with suppress(OSError, HTTPException):
                    values = read()
                    changed = {name: value for name, value in values.items() if last.get(name) != value}
                    self.record(of, time.time(), source=read.__name__, values=changed)
                    last = values

        in_background(repeat)

    def start_profiler(self, target: str) -> None:
        """The target is an option of `perf record`. A process stands for all that it starts from now on."""
        self.profile.unlink(missing_ok=True)
        sampling = [target, "--event=cpu-clock", f"--freq={PROFILE_HZ}", "--clockid=realtime"]
        command = ["perf", "record", "--quiet", "--no-buildid", "--control=fd:0,1", *sampling, f"--output={self.profile}"]
        self.profiler = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.profiler.stdin and self.profiler.stdout
        self.profiler.stdin.write(b"enable\n")
        self.profiler.stdout.readline()

    def record_profile(self, of: str) -> None:
        """Records, for each second, the core-seconds of each thread's name and function."""
        script = ["perf", "script", f"--input={self.profile}", "--fields=comm,time,ip,sym"]
        seconds: dict[int, Counter[str]] = defaultdict(Counter)
        for line in subprocess.run(script, stdout=subprocess.PIPE, text=True, errors="replace", check=False).stdout.splitlines():
            if match := re.match(r" *(.*?) +(\d+)\.\d+: +[0-9a-f]+ (.*)$", line):
                function = re.sub(r"::h[0-9a-f]{16}|\.llvm\.\d+", "", match[3])
                seconds[int(match[2])][f"{match[1]}\t{function[:140]}"] += 1
        for second, counts in seconds.items():
            self.record(of, second + 0.5, profile={name: round(count / PROFILE_HZ, 4) for name, count in counts.items()})
        self.profile.unlink()

    def finish(self, of: str) -> None:
        self.is_over.set()
        if self.profiler:
            self.profiler.terminate()
            self.profiler.wait()
            self.record_profile(of)
        if self.samples.exists():
            self.samples.with_suffix(".jsonl.xz").write_bytes(lzma.compress(self.samples.read_bytes(), preset=1))
            self.samples.unlink()
