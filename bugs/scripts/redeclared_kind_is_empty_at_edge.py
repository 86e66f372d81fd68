"""An edge must list the objects of a kind that was dropped and is declared again, and must not crash.

Nodes list their tasks at an edge while the kind is dropped. It is declared again, and each node lists before and after a write.
CONTROL=1 has nobody read during the drop.
"""

import json
import threading
import time

from alone import EDGE, FULL, STORE, get, main, pod, url
from plain_settings import CONTROL

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "spec.host"\n'
NAMES = [f"t{number}" for number in range(16)]
PATHS = {f"/apis/example.com/v1/tasks?fieldSelector=spec.host={name}": name for name in NAMES}


def check(rig) -> list[str]:
    def declare(text: str, *flags: str) -> None:
        (rig.dir / "kinds.toml").write_text(text)
        rig.run("collections", "apply", "kinds.toml", *flags, "--endpoints", url(STORE))

    def write_all() -> None:
        for name in NAMES:
            rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": name}}))

    def wrong_lists() -> list[str]:
        wrong = []
        for path, name in PATHS.items():
            status, body = get(EDGE, path)
            if status == 200 and (names := [it["metadata"]["name"] for it in json.loads(body)["items"]]) != [name]:
                wrong.append(f"a consistent list of {path} gave {names}, not {[name]}")
        return wrong

    def read(path: str) -> None:
        while not CONTROL and not stop.is_set():
            get(EDGE, path)

    rig.store()
    rig.put("/registry/pods/a/p", pod("p"))
    declare(KIND)
    write_all()
    rig.cache(FULL)
    edge = rig.cache(EDGE, "--edge", "--full-caches", url(FULL))
    for attempt in range(1, 11):
        stop = threading.Event()
        readers = [threading.Thread(target=read, args=[path]) for path in PATHS]
        for reader in readers:
            reader.start()
        time.sleep(0.3)
        declare("", "--drop", "tasks.example.com")
        time.sleep(0.3)
        stop.set()
        for reader in readers:
            reader.join()
        time.sleep(1)
        declare(KIND)
        faults = wrong_lists()[:2]
        write_all()
        wrong_lists()
        time.sleep(0.5)
        if edge.poll() is not None:
            said = (rig.dir / f"{EDGE}.log").read_text().partition("panicked at ")[2].split("\n")[:2]
            faults.append(f"the edge exited with {edge.returncode}: {' '.join(said)}")
        if faults:
            return [f"in attempt {attempt}", *faults]
    return []


main(check)
