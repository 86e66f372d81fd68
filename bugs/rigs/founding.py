"""The operator who runs `tidemark found` once for each store, and never for a start that only repeats an earlier one."""

from __future__ import annotations

import subprocess
import threading
import time
from pathlib import Path


def flag(argv: list[str], name: str) -> str:
    words = [part for word in map(str, argv) for part in (word.split("=", 1) if word.startswith("--") else [word])]
    return words[words.index(name) + 1] if name in words else ""


class Founder:
    def __init__(self, directory: Path) -> None:
        self.dir = directory
        self.used: set[Path | bytes] = set()
        self.lone_programs: dict[Path, str] = {}
        self.has_seen_cluster = False
        self.commands: list[subprocess.Popen] = []

    def start(self, argv: list[str], **options: object) -> subprocess.Popen:
        """Starts any program. If it is a member of a new store, the order follows in the background."""
        is_new = "store" in argv[1:] and flag(argv, "--data-dir") and flag(argv, "--listen") and self.is_new(argv)
        has_data = is_new and (self.dir / flag(argv, "--data-dir") / "member").exists()
        process = subprocess.Popen(argv, cwd=self.dir, **options)
        if is_new:
            # Releases before 0.7.0 refuse the command, and need none.
            self.order(process, "found", *["--from-disk"] * has_data)
        return process

    def is_new(self, argv: list[str]) -> bool:
        """Whether this is the first start in an empty directory, after a restore, or of a lone store with another release."""
        data, program = self.dir / flag(argv, "--data-dir"), argv[argv.index("store") - 1]
        self.has_seen_cluster |= "," in flag(argv, "--members")
        is_upgrade = not self.has_seen_cluster and self.lone_programs.get(data, program) != program
        self.lone_programs[data] = program
        was_used = data in self.used
        self.used.add(data)
        if not (data / "member").exists():
            return not was_used
        if any(data.glob("log-*")) or not any(data.glob("snapshot-*")):
            return is_upgrade
        # That file names the history, so a copy of a restored directory is no new store.
        restored = (data / "member").read_bytes()
        was_used = restored in self.used
        self.used.add(restored)
        return not was_used

    def expect_new_store(self) -> None:
        """The operator has emptied the directories on purpose, and founds another store in them."""
        self.used.clear()

    def order(self, member: subprocess.Popen, *command: str) -> None:
        """Runs the command in the background, where the member runs and with its program, for no longer than the member lives."""
        argv = [str(word) for word in member.args]
        address, certificate = flag(argv, "--listen").replace("0.0.0.0", "127.0.0.1"), flag(argv, "--cert")
        own = ["--endpoints", f"{'https' if certificate else 'http'}://{address}", *["--insecure"] * ("--insecure" in argv)]
        if certificate:
            admin = Path(certificate).with_name("admin-own" if certificate.endswith("-own.crt") else "admin")
            own += ["--ca", flag(argv, "--ca"), "--cert", f"{admin}.crt", "--key", f"{admin}.key"]
        with open(self.dir / "orders.log", "ab") as log:
            words = [*argv[: argv.index("store")], *command, *own]
            running = subprocess.Popen(words, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.commands.append(running)

        def end_with_member() -> None:
            while running.poll() is None and member.poll() is None:
                time.sleep(0.005)
            running.kill()

        threading.Thread(target=end_with_member, daemon=True).start()

    def close(self) -> None:
        for command in self.commands:
            command.kill()
