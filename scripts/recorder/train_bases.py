#!/usr/bin/env python3
"""Makes the fixed bases in crates/history/src/codec/bases from crates/bench/recorded/training.jsonl.zst. It needs zstd.

A base that has been released must never change, so a file that exists is left alone. To see that the script still gives
the same bytes, name an empty directory and compare. journal/fixed-bases.md has the reasons for the method.
"""

import argparse
import heapq
import json
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CONTROLLERS = ["daemonsets", "deployments", "jobs", "replicasets", "statefulsets"]
# The resources that each base is trained on, and its greatest length. A code can reach 32 KiB into a base.
BASES: dict[str, tuple[list[str], int]] = {
    "other": (["configmaps", "secrets", "services", "endpointslices", "leases", "pods", *CONTROLLERS], 8 << 10),
    "pod": (["pods"], 24 << 10),
    "lease": (["leases"], 1 << 10),
    "node": (["nodes"], 16 << 10),
    "service": (["services"], 4 << 10),
    "endpoint-slice": (["endpointslices"], 4 << 10),
    "controller": (CONTROLLERS, 16 << 10),
}
# A copy costs one step whatever its length, so long phrases count beside the shortest that the packer copies.
PHRASE_LENGTHS = (8, 32)
PIECE_BYTES = 1024
PIECE_SPACING = 128

Phrases = dict[bytes, int]


def without_times(value: bytes) -> bytes:
    """The day of the recording would flatter a base on objects of the same day."""
    value = re.sub(rb"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d", b"2001-01-01T00:00:00", value)
    return re.sub(rb"\x08[\x80-\xff]{4}\x06\x10", b"\x08\x80\x80\x80\x80\x03\x10", value)


def phrases_in(text: bytes) -> set[bytes]:
    return {text[at : at + length] for length in PHRASE_LENGTHS for at in range(len(text) - length + 1)}


def shared_phrases(objects: list[list[bytes]]) -> Phrases:
    """In how many objects each phrase occurs, given each object's versions. What only one of several has is its own."""
    counts = Counter(phrase for versions in objects for phrase in set().union(*map(phrases_in, versions)))
    return {phrase: count for phrase, count in counts.items() if count > 1 or len(objects) == 1}


def trimmed(piece: bytes, wanted: Phrases) -> bytes:
    """Without the bytes at either end that are in no wanted phrase."""
    spans = [(at, at + length) for length in PHRASE_LENGTHS for at in range(len(piece) - length + 1) if piece[at : at + length] in wanted]
    return piece[min(start for start, _ in spans) : max(end for _, end in spans)]


def train(objects: list[list[bytes]], limit: int) -> bytes:
    """Takes, again and again, the piece of an object that has the most of what the base still lacks."""
    wanted = shared_phrases(objects)

    def worth(piece: bytes) -> int:
        return sum(wanted.get(phrase, 0) for phrase in phrases_in(piece))

    values = (value for versions in objects for value in versions)
    pieces = {value[at : at + PIECE_BYTES] for value in values for at in range(0, len(value), PIECE_SPACING)}
    queue = sorted((-worth(piece), piece) for piece in pieces)
    chosen: list[bytes] = []
    room = limit
    while queue and room > 0:
        # A piece's worth only falls, so one that is still the best after a new count needs no other counted.
        _, piece = heapq.heappop(queue)
        entry = (-worth(piece), piece)
        if entry[0] == 0:
            continue
        if queue and entry > queue[0]:
            heapq.heappush(queue, entry)
            continue
        chosen.append(trimmed(piece, wanted)[:room])
        room -= len(chosen[-1])
        for phrase in phrases_in(piece):
            wanted.pop(phrase, None)
    return b"".join(chosen)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", nargs="?", type=Path, default=ROOT / "crates/history/src/codec/bases")
    directory: Path = parser.parse_args().directory
    recording = subprocess.run(["zstd", "-dc", ROOT / "crates/bench/recorded/training.jsonl.zst"], stdout=subprocess.PIPE, check=True)
    recorded = [json.loads(line) for line in recording.stdout.splitlines()[1:]]
    for name, (resources, limit) in BASES.items():
        for encoding, charset in [("protobuf", "latin-1"), ("json", "utf-8")]:
            path = directory / f"{name}-{encoding}.bin"
            if path.exists():
                continue
            versions: dict[str, list[bytes]] = defaultdict(list)
            for line in recorded:
                if line["resource"] in resources:
                    versions[line["key"]].append(without_times(line[encoding].encode(charset)))
            print(path.name, path.write_bytes(train(list(versions.values()), limit)))


if __name__ == "__main__":
    main()
