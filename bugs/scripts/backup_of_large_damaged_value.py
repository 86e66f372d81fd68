"""Right: `tidemark backup` and `etcdctl snapshot save` work whatever the store holds within its limits (values of up to 3 MiB).

Here one large object is overwritten with a large value that is no object. CONTROL=1 deletes the key in between.
The store refuses such a value, so it is written to one of 0.5.0 ($RELEASED), whose data this build takes over.
"""

import base64
import os
import subprocess

from damage import old_data
from etcdrig import *
from alone import TIDEMARK

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    with old_data(rig):
        kv, key = Kv(STORE), "/registry/configmaps/default/big"
        data = base64.b64encode(os.urandom(2_000_000)).decode()
        kv.put(key, json.dumps({"metadata": {"name": "big", "namespace": "default"}, "binaryData": {"a": data}}))
        if CONTROL:
            kv.call("KV/DeleteRange", f1=key)
        kv.put(key, os.urandom(2_600_000))
    done = subprocess.run([TIDEMARK, "backup", "b", "--endpoints", url(STORE)], cwd=rig.dir, capture_output=True, text=True)
    print(done.stdout, done.stderr)
    other = etcdctl(STORE, "snapshot", "save", rig.dir / "c")
    print("etcdctl:", other.returncode, other.stderr[-200:])
    return [f"backup fails: {done.stderr.strip()[-200:]}"] * bool(done.returncode) + ["etcdctl fails"] * bool(other.returncode)


main(check)
