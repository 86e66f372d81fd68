"""A client that lists and then only watches ends up with what a new list gives, or is refused.

Two caches have different --collections, and the record of definitions cannot be written. Cases (all by default):
  full    the store is at its quota before either cache starts
  denied  etcd lets both caches read only the objects, and the second declares nothing
  mixed   etcd lets the first cache keep the record, but not the second
CONTROL=1: both caches have the same file.
"""

from etcdrig import ETCD, TOOLS, launch
from alone import *
from informer import faults_of_resume, listed

CONTROL = os.environ.get("CONTROL") == "1"
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
TASKS, PODS = "/apis/example.com/v1/tasks?fieldSelector=host=n1", "/api/v1/pods?limit=0"
SECURE = f"https://127.0.0.1:{BASE + 12}"


def start(rig, port, file, *flags):
    (rig.dir / f"{port}.toml").write_text(file)
    cache = rig.spawn(port, "cache", "--collections", f"{port}.toml", *flags)
    need(until(lambda: get(port, "/livez", 2)[0] == 200, 30), "a cache did not start")
    return cache


def on_full_store(rig):
    rig.store("--quota-bytes", "1MiB")
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    rig.put("/marker", "0")
    size = 0
    for bit in reversed(range(20)):
        try:
            rig.put("/fill", "x" * (size + (1 << bit)))
            size += 1 << bit
        except RuntimeError as error:
            need("space" in str(error), str(error))
    start(rig, FULL, KIND.format("spec"), "--upstream", url(STORE))
    start(rig, FULL2, KIND.format("spec" if CONTROL else "status"), "--upstream", url(STORE))
    rig.ready(FULL), rig.ready(FULL2)
    rig.put("/marker", "1")
    return faults_of_resume("full", FULL2, TASKS, listed(FULL, TASKS))


def on_etcd_with_rights(rig, case):
    def ctl(*words, check=True):
        keys = "--cacert", "pki/ca.crt", "--cert", "pki/root.crt", "--key", "pki/root.key"
        done = subprocess.run([TOOLS / "bin/etcdctl", "--endpoints", SECURE, *keys, *words], cwd=rig.dir, capture_output=True)
        need(done.returncode == 0 or not check, done.stderr)
        return done.returncode == 0

    def as_user(user):
        return (
            "--upstream",
            SECURE,
            "--insecure",
            "--upstream-ca=pki/ca.crt",
            f"--upstream-cert=pki/{user}.crt",
            f"--upstream-key=pki/{user}.key",
        )

    if not (rig.dir / "pki").exists():
        rig.run("certs", "--store", "etcd=127.0.0.1", "--admin", "root", "--reader", "reader")
    peer = url(BASE + 15)
    launch(
        rig, case, ETCD, "--data-dir", case, "--listen-client-urls", SECURE, "--advertise-client-urls", SECURE,
        "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}",
        "--cert-file", "pki/etcd.crt", "--key-file", "pki/etcd.key", "--trusted-ca-file", "pki/ca.crt", "--client-cert-auth",
    )  # fmt: skip
    need(until(lambda: ctl("put", "/registry/pods/a/one", pod("one"), check=False), 30), "etcd did not start")
    ctl("put", "/registry/moved/a/two", pod("two"))
    for user in ("root", "reader"):
        ctl("user", "add", user, "--no-password"), ctl("role", "add", user), ctl("user", "grant-role", user, user)
    ctl("role", "grant-permission", "reader", "read", "/registry/", "--prefix"), ctl("auth", "enable")
    moved = '[[collection]]\nplural = "pods"\nprefix = "moved"\n'
    first = start(rig, FULL, moved, *as_user("root" if case == "mixed" else "reader"))
    held = listed(FULL, PODS)
    rig.kill(first)
    start(rig, FULL, moved * CONTROL, *as_user("reader"))
    return faults_of_resume(case, FULL, PODS, held)


def check(rig):
    faults = []
    for case in sys.argv[1:] or ("full", "denied", "mixed"):
        faults += on_full_store(rig) if case == "full" else on_etcd_with_rights(rig, case)
        rig.kill(*rig.processes)
    return faults


main(check)
