"""Right: no fault that the store is built for gives a member a state of its own, so none has a wrong one for a digest to find.

Clients send every kind of write. One member at a time is killed, stopped, paused, emptied, put back on an old disk, or gets a flipped byte.
Logs are short, so members restart from snapshots and fetch them. One member runs $RELEASED_0_7 for the first half, if that is set. After each
fault, all three must give the same records at one revision. No digest may differ, and no member may stop by itself.
FORGE=1 shows that the check can fail: it changes a value in a log and mends its checksum, which only faulty memory would do.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import struct
import threading
import time
import zlib

from alone import TIDEMARK
from etcdrig import BASE, Kv, launch, main, metric, need, pb, pod, until, url

FORGE, SECONDS = os.environ.get("FORGE") == "1", int(os.environ.get("SECONDS_OF_FAULTS", "40"))
PORTS = [BASE, BASE + 1, BASE + 2]
FAULTS = ["kill", "stop", "pause", "empty", "old disk", "flipped byte"]


def send_any_write(kv, leases):
    name = f"p{random.randrange(60)}"
    key = random.choice(["/registry/pods/d/", "/registry/secrets/d/", "/other/"]) + name
    value = random.choice([pod(name, pad=random.choice([0, 3000, 90000])), json.dumps({"metadata": {}}), os.urandom(20), ""])
    lease = random.choice([0, 0, *leases[-4:]])
    put = pb(f2=pb(f1=key, f2=value, f3=lease))
    delete = pb(f3=pb(f1=f"/other/{name}x", f2=f"/other/{name}y"))
    match random.randrange(20):
        case 0:
            leases += [it[2] for it in [kv.call("Lease/LeaseGrant", f1=random.choice([2, 600]))] if it]
        case 1:
            kv.call("Lease/LeaseRevoke", f1=lease)
        case 2:
            kv.call("Lease/LeaseKeepAlive", f1=lease)
        case 3:
            kv.call("KV/DeleteRange", f1=key, f2=key + "5")
        case 4:
            kv.call("KV/Put", f1=key, f3=lease, f5=1)
        case 5:
            kv.call("KV/Put", f1=key, f2=value, f6=1)
        case 6 if answer := kv.call("KV/Range", f1=key):
            kv.call("KV/Compact", f1=answer.revision - random.randrange(50))
        case 7 | 8 | 9 | 10:
            compare = random.choice([pb(f1=1, f3=key, f4=3), pb(f1=2, f2=3, f3=key, f64=key + "9", f7=value), pb(f2=4, f3=key, f8=lease)])
            past = pb(f1=pb(f1=key, f4=random.choice([0, 5])))
            kv.call("KV/Txn", f1=compare, f2=[past, put], f3=[pb(f4=pb(f1=compare, f3=[put, delete]))])
        case _:
            kv.call("KV/Put", f1=key, f2=value, f3=lease)


def write(port, turn, done):
    leases = []
    while not done.is_set():
        with turn, contextlib.suppress(OSError):
            kv = Kv(port, 1)
            for _ in range(20):
                send_any_write(kv, leases)
        time.sleep(0.02)


def contents(port, revision):
    answer = Kv(port).call("KV/Range", f1="/", f2="0", f4=revision)
    return answer and (answer.revision, answer.get(2, []))


def differences():
    """None if a member refused, as it does while it starts or if the revision has been compacted."""
    if not (first := contents(PORTS[0], 0)) or not all(others := [contents(port, first[0]) for port in PORTS[1:]]):
        return None
    return {"count": sum(len(set(first[1]) ^ set(records)) for _, records in others)}


def flip_a_byte(directory):
    file = random.choice([*directory.glob("log-*"), *directory.glob("snapshot-*")])
    data = bytearray(file.read_bytes())
    data[random.randrange(24, max(25, len(data.rstrip(b"\0"))))] ^= 1
    file.write_bytes(data)


def forge(log):
    data, offset = bytearray(log.read_bytes()), 24
    while data[offset : offset + 8] == data[12:20]:
        metadata, length = struct.unpack_from("<QI", data, offset + 8)
        payload = slice(offset + 24, offset + 24 + length)
        data[payload] = data[payload].replace(b"balance=100", b"balance=900")
        struct.pack_into("<I", data, offset + 20, zlib.crc32(struct.pack("<QQ", offset, metadata) + data[payload]))
        offset = payload.stop
    log.write_bytes(data)


def check(rig):
    members, processes = ",".join(f"s{port}={url(port)}" for port in PORTS), {}
    programs = dict(zip(PORTS, [TIDEMARK, TIDEMARK, os.environ.get("RELEASED_0_7", TIDEMARK)]))

    def start(port):
        flags = ["--listen", f"127.0.0.1:{port}", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members]
        processes[port] = launch(rig, port, programs[port], "store", *flags, "--snapshot-log-bytes", "2MiB")

    def strike(port, fault):
        directory, copy = rig.dir / f"s{port}", rig.dir / f"copy{port}"
        if fault == "pause":
            return processes[port].send_signal(signal.SIGSTOP), time.sleep(3), processes[port].send_signal(signal.SIGCONT)
        processes[port].send_signal(signal.SIGTERM if fault == "stop" else signal.SIGKILL), processes[port].wait()
        if not copy.exists():
            shutil.copytree(directory, copy)
        if fault in ("empty", "old disk"):
            shutil.rmtree(directory)
        if fault == "old disk":
            copy.rename(directory)
        if fault == "flipped byte":
            flip_a_byte(directory)
        if fault == "forged value":
            [forge(log) for log in directory.glob("log-*")]
        time.sleep(random.random()), start(port)

    def judge(fault):
        [rig.ready(port) for port in PORTS]
        need(found := until(differences, 20), f"after {fault}, the members could not be compared")
        digests = sum(metric(port, "tidemark_raft_state_mismatches_total") for port in PORTS)
        return [f"after {fault}, {found['count']} records and {digests:.0f} digests differ"] if found["count"] or digests else []

    [start(port) for port in PORTS], [rig.ready(port) for port in PORTS]
    if FORGE:
        Kv(BASE).put("/account", "balance=100"), time.sleep(0.5), strike(BASE, "forged value")
        return judge("a forged value")
    turns, done = [threading.Lock() for _ in PORTS], threading.Event()
    for port, turn in zip(PORTS, turns):
        threading.Thread(target=write, args=(port, turn, done), daemon=True).start()
    began, faults, count = time.monotonic(), [], 0
    while not faults and (elapsed := time.monotonic() - began) < SECONDS:
        if elapsed > SECONDS / 2:
            programs[PORTS[2]] = TIDEMARK
        fault, count = FAULTS[count % len(FAULTS)], count + 1
        strike(port := random.choice(PORTS), fault), rig.ready(port), time.sleep(1)
        if stopped := [port for port, it in processes.items() if it.poll() is not None]:
            return [f"after {fault}, s{stopped[0]} stopped by itself"]
        with turns[0], turns[1], turns[2]:
            faults = judge(fault)
    done.set()
    digests = sum(metric(port, "tidemark_raft_state_digests_total") for port in PORTS)
    print(f"{count} faults; {len(contents(BASE, 0)[1])} keys are left; the running members took {digests:.0f} digests")
    return faults


main(check)
