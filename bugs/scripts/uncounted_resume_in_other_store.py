"""A passed-on watch does not skip the rest of a revision, even if its kind lies in another etcd (promise 3).

One `etcdctl del --prefix` deletes three config maps there, and a client that has only the first deletion resumes. Cases (all by default):
  found   the cache has found out that config maps lie elsewhere
  unread  it has not, because their only reader impersonates
Then kube-apiserver restarts, once after such a deletion and once after a single write. Only in the latter case may a new list be watched.
"""

from rig import *

AS_OTHER = [("Impersonate-User", "other"), ("Impersonate-Group", "system:masters")]
PATH = f"{DEFAULT}/configmaps"


def run(rig, is_found):
    other, peer = f"http://127.0.0.1:{SPARE}", f"http://127.0.0.1:{MOCK}"
    urls = ("--listen-client-urls", other, "--advertise-client-urls", other, "--listen-peer-urls", peer)
    etcd = rig.spawn("other", TOOLS / "bin/etcd", "--data-dir", "other", "--unsafe-no-fsync", *urls)
    rig.wait_ready("other", etcd, lambda: plain(SPARE, "/health"))
    rig.start("--etcd-servers-overrides", f"/configmaps#{other}")
    if is_found:
        need(rig.call(CACHE, PATH).status == 200, "the cache does not list config maps")

    def create(name, path=PATH):
        return int(rig.write(path, {"metadata": {"generateName": name}})["metadata"]["resourceVersion"])

    def watch(revision):
        answer = rig.call(CACHE, f"{PATH}?watch=true&timeoutSeconds=2&resourceVersion={revision}", headers=AS_OTHER)
        need(answer.status == 200, f"a watch got {answer.status}")
        return [it["object"].get("code", it["type"]) for it in map(json.loads, answer.body.splitlines())]

    # The deletion gets a number that names a single change in the cache's own etcd.
    recent = create("filler-", f"{DEFAULT}/secrets")
    while create("filler-") < recent:
        pass
    split = max(create("gone-") for _ in range(3)) + 1
    rig.run(TOOLS / "bin/etcdctl", "--endpoints", other, "del", "--prefix", "/registry/configmaps/default/gone-")
    while create("filler-", f"{DEFAULT}/secrets") <= split:
        pass
    need(watch(split - 1) == ["DELETED"] * 3, "the deletions are not in the expected revision")

    faults = []
    if (got := watch(split)) != [410]:
        faults.append(f"a resume from the first of three deletions got {got}, so its client keeps two objects that are gone")
    later, _ = create("later-"), create("last-")
    if (got := watch(later)) != ["ADDED"]:
        faults.append(f"a resume from the next write got {got}")

    def after_restart():
        rig.kill(rig.api)
        rig.start_api()
        need(until(lambda: rig.call(CACHE, PATH, headers=AS_OTHER).status == 200, 30), "the cache does not list after the restart")
        listed = rig.call(CACHE, PATH, headers=AS_OTHER).json()["metadata"]["resourceVersion"]
        watch(listed)
        return watch(listed)

    if got := after_restart():
        faults.append(f"after a restart, the second watch from a new list got {got}, so informers list in a loop")
    rig.run(TOOLS / "bin/etcdctl", "--endpoints", other, "del", "--prefix", "/registry/configmaps/default/la")
    if (got := after_restart()) != [410]:
        faults.append(f"after a restart, a resume from the first of two deletions got {got}")
    return faults


def found(rig):
    return run(rig, True)


def unread(rig):
    return run(rig, False)


main(found, unread)
