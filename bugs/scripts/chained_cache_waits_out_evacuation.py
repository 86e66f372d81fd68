"""Right: seed 4354 of the simulation passes, in which a cache behind an overtaken one must serve within 10 s (docs/testing.md).

It needs `cargo`. CONTROL=1: seed 4353.
"""

import os
import subprocess

from alone import main, need

SEED = "4353" if os.environ.get("CONTROL") == "1" else "4354"
TEST = "seeds::the_promises_hold_beside_bad_values"


def check(_rig):
    # With --workspace it takes the programs that the other tests have built.
    command = ["cargo", "test", "--quiet", "--locked", "--workspace", "--lib", "--", "--exact", TEST]
    done = subprocess.run(command, env=os.environ | {"SEEDS": SEED}, capture_output=True, text=True, check=False)
    print(done.stdout, done.stderr)
    if done.returncode == 0:
        need("ok. 1 passed" in done.stdout, "the seed did not run")
        return []
    need(f"seed {SEED}: not fresh in time" in done.stdout, "it failed in another way")
    return ["a simulated client is not fresh 10 s after the faults"]


main(check)
