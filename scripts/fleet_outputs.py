"""Reads what the machines of a benchmark have recorded, for scripts/fleet-report and scripts/fleet-table."""

import gzip
import json
import lzma
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Series:
    is_counter: bool
    times: list[float] = field(default_factory=list)
    # A counter's values go on rising through a restart.
    values: list[float] = field(default_factory=list)
    last_reading: float = 0

    def add(self, at: float, reading: float) -> None:
        value = reading
        if self.is_counter and self.values:
            value = self.values[-1] + (reading - self.last_reading if reading >= self.last_reading else reading)
        self.times.append(at)
        self.values.append(value)
        self.last_reading = reading

    def at(self, moment: float) -> float:
        after = bisect_right(self.times, moment)
        if not self.is_counter or after in (0, len(self.times)):
            return self.values[after - 1] if after else 0
        (early, late), (low, high) = self.times[after - 1 : after + 1], self.values[after - 1 : after + 1]
        return low + (high - low) * (moment - early) / (late - early)

    def in_step(self, end: float, step: float) -> float:
        return (self.at(end) - self.at(end - step)) / step if self.is_counter else self.at(end)


def role_of(process: str) -> str:
    return process.rsplit("-", 1)[0]


def read_restarts(outputs: Path) -> dict[str, Any]:
    """What `compat/bench nodes -traces` wrote, by the restart's name."""
    return {file.name.split(".")[0]: json.loads(gzip.decompress(file.read_bytes())) for file in sorted(outputs.glob("*/restart-*.json.gz"))}


def read_samples(outputs: Path) -> Iterator[dict[str, Any]]:
    for file in outputs.glob("*/samples.jsonl*"):
        text = lzma.decompress(file.read_bytes()) if file.suffix == ".xz" else file.read_bytes()
        # A power cut can leave half a line.
        yield from (json.loads(line) for line in text.splitlines() if line.startswith(b"{") and line.endswith(b"}}"))


def read_series(outputs: Path, patterns: list[str], start: float) -> dict[str, dict[str, Series]]:
    """Those whose names match, by name and then by process. Their times count from start."""
    by_process: dict[str, dict[str, Series]] = defaultdict(dict)
    readings: dict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for sample in (it for it in read_samples(outputs) if "values" in it):
        # A sample holds only the values that have changed.
        known = readings[sample["of"], sample["source"]]
        known.update(item for item in sample["values"].items() if any(re.search(it, item[0]) for it in patterns))
        for name, value in known.items():
            is_counter = re.search(r"_(total|sum|count)\b", name) is not None
            by_process[name].setdefault(sample["of"], Series(is_counter)).add(sample["at"] - start, value)
    return by_process


def read_profile(outputs: Path, pattern: str, begin: float, end: float) -> dict[str, float]:
    """The core-seconds of each thread's name and function, on the machines of the processes that match."""
    profile: dict[str, float] = defaultdict(float)
    for sample in read_samples(outputs):
        if "profile" in sample and re.match(pattern, sample["of"]) and begin <= sample["at"] < end:
            for name, seconds in sample["profile"].items():
                profile[name] += seconds
    return profile
