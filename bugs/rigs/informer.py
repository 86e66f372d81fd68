"""A client that lists once and then only watches, for the scripts about changes of a definition."""

from __future__ import annotations

import json
import subprocess

from alone import TIDEMARK, Rig, get, need, url


def change_record(rig: Rig, *words: str) -> bool:
    """Runs `tidemark collections`, and says whether the store took the change.

    A build before 0.6.0 has no such command and needs none, since each of its caches goes by its own flags.
    """
    argv = [str(TIDEMARK), "collections", *words, "--endpoints", url(*rig.stores)]
    done = subprocess.run(argv, cwd=rig.dir, capture_output=True, text=True, timeout=60)
    print(done.stdout + done.stderr, end="")
    return done.returncode == 0 or "unrecognized subcommand" in done.stderr


def apply(rig: Rig, file: str, *flags: str) -> None:
    need(change_record(rig, "apply", file, *flags), f"{file} was not applied")


def move(rig: Rig, old: str, new: str) -> None:
    need(change_record(rig, "move", "--from", old, "--to", new, "--allow-differences"), f"the clients were not moved to {new}")


def listed(port: int, path: str) -> tuple[set[str], str] | None:
    """The names and the revision, or None if the cache says to come back later."""
    status, body = get(port, path)
    need(status in (200, 429), f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return ({it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]) if status == 200 else None


def faults_of_resume(what: str, port: int, path: str, held: tuple[set[str], str] | None) -> list[str]:
    """A resume is right if it is refused, or leaves its client with what a list gives. `path` has a query."""
    if held is None:
        print(f"{what}: the first list was refused")
        return []
    names, revision = set(held[0]), held[1]
    status, body = get(port, f"{path}&watch=true&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={revision}")
    need(status in (200, 429), f"a resume gave {status} {body[:200]}")
    events = [json.loads(line) for line in body.splitlines()] if status == 200 else []
    if status == 429 or any(it["type"] == "ERROR" for it in events):
        print(f"{what}: the resume was refused: {body[-220:]!r}")
        return []
    for event in events:
        if event["type"] != "BOOKMARK":
            (names.discard if event["type"] == "DELETED" else names.add)(event["object"]["metadata"]["name"])
    right = listed(port, path)
    need(right, "a list was refused after a resume was served")
    return [f"{what}: the client holds {sorted(names)}, and a list gives {sorted(right[0])}"] * (names != right[0])
