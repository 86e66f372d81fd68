"""The operator's part when two histories meet. It goes only by what the members print."""

import re
import subprocess

from alone import TIDEMARK, Rig, get, need, until, url


def advised(port: int) -> tuple[str, str] | None:
    """The values of --keep and --discard in the command that a paused member gives."""
    found = re.search(r"paused: .*`tidemark resolve \S+ \S+ --keep (\w+) --discard ([\w,]+)`", get(port, "/readyz", 2)[1].decode())
    return (found[1], found[2]) if found else None


def set_aside(rig: Rig) -> set[str]:
    return {str(it.relative_to(rig.dir)) for it in rig.dir.glob("*/aside-*")}


def pause_faults(rig: Rig, *ports: int, aside_before: frozenset[str] = frozenset()) -> list[str]:
    """What is wrong, unless each of these members pauses, and no member has set any data aside."""
    going_on = [port for port in ports if not until(lambda port=port: advised(port), 15)]
    faults = [f"the member at {port} does not pause, but says {get(port, '/readyz', 2)[1][:200]!r}" for port in going_on]
    return faults + [f"{name} was set aside unasked" for name in sorted(set_aside(rig) - aside_before)]


def run_resolve(keep: str, discard: str, *ports: int) -> None:
    argv = [str(TIDEMARK), "resolve", "--endpoints", url(*ports), "--keep", keep, "--discard", discard]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=60, check=False)
    print(" ".join(argv[1:]), done.stdout + done.stderr, sep="\n")


def keep_own(port: int, *others: int) -> None:
    """Runs the command that the paused member gives. A failure shows in what the store then serves."""
    need(advice := advised(port), f"the member at {port} gives no command")
    run_resolve(*advice, port, *others)


def keep_other(port: int, *others: int) -> None:
    """Runs it with the ids swapped."""
    need(advice := advised(port), f"the member at {port} gives no command")
    run_resolve(*reversed(advice), port, *others)
