"""Right: seed 564 of the simulation passes, in which an operator must grow a cluster to five members within 10 s (docs/testing.md).

It needs `cargo`. CONTROL=1: seed 563.
"""

import os
import subprocess

from alone import main, need

SEED = "563" if os.environ.get("CONTROL") == "1" else "564"


def check(_rig):
    # With --workspace it takes the programs that the other tests have built.
    command = ["cargo", "test", "--quiet", "--locked", "--workspace", "--lib", "--", "--exact", "seeds::the_promises_hold"]
    done = subprocess.run(command, env=os.environ | {"SEEDS": SEED}, capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    if done.returncode == 0:
        need("ok. 1 passed" in done.stdout, "the seed did not run")
        return []
    need(f"seed {SEED}: not fresh in time: operator" in done.stdout, "it failed in another way")
    return ["the simulated operator has not seen all five members vote after 10 s"]


main(check)
