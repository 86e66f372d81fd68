"""Ways to plant a damaged value, which the store and `tidemark put` refuse: through those of 0.5.0, whose binary is $RELEASED."""

from __future__ import annotations

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from alone import STORE, Rig, need, url
from etcdrig import launch


def store_of_0_5(rig: Rig, *flags: object) -> subprocess.Popen:
    released = Path(os.environ.get("RELEASED", "")).resolve()
    need(released.is_file(), "RELEASED must name the binary of 0.5.0")
    rig.program_for_puts = str(released)
    store = launch(rig, STORE, released, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}", *flags)
    rig.ready(STORE)
    return store


@contextmanager
def old_history(rig: Rig, *flags: object) -> Iterator[None]:
    """The store runs 0.5.0 inside the block. Afterwards it runs this build on the same directory, and so has those events."""
    store = store_of_0_5(rig, *flags)
    yield
    store.terminate()
    store.wait()
    # A lone store would otherwise compact them as it starts.
    rig.store(*flags, "--trust-lone-disk")


@contextmanager
def old_data(rig: Rig) -> Iterator[None]:
    """The store runs 0.5.0 inside the block. Afterwards it runs this build on that data, with no history."""
    store = store_of_0_5(rig)
    yield
    # The last good versions are in no log, so the data is moved by a backup.
    rig.client("backup", "old")
    store.terminate()
    store.wait()
    shutil.rmtree(rig.dir / "store")
    rig.run("restore", "old", "--data-dir", "store", "--members", f"store-1={url(STORE)}")
    rig.store()
