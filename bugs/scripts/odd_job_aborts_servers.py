"""No stored value stops a server. A valid JSON object is served, or else fails only the requests that select it.

The job here is valid JSON. It has no labels of its own, and the one member of its metadata is named
"$serde_json::private::RawValue".
  cache:   a cache that declares jobs must live, and must start again.
  members: an edge declares jobs with an owner, and a node lists its jobs. All three members must live.
CONTROL=1 gives that member another name of the same length.
"""

from alone import *

NAME = "$serde_json::private::RawValu" + ("x" if os.environ.get("CONTROL") else "e")
JOB = json.dumps({"metadata": {NAME: "5"}, "spec": {"template": {"metadata": {"labels": {"a": "b"}}}}})
JOBS = '[[collection]]\ngroup = "batch"\nplural = "jobs"\n'


def last_words(rig, port):
    lines = (rig.dir / f"{port}.log").read_text().splitlines()
    return next((lines[i + 1] for i, line in enumerate(lines) if "panicked" in line), "")


def cache(rig, _):
    (rig.dir / "jobs.toml").write_text(JOBS)
    flags = "--collections", "jobs.toml"
    first = rig.cache(FULL, *flags)
    rig.put("/registry/jobs/default/j", JOB)
    if not until(lambda: first.poll() is not None, 3):
        need(get(FULL, "/api/v1/pods")[0] == 200, "the cache lives, but lists no pods")
        return []
    print("the cache ended with", first.poll(), last_words(rig, FULL))
    again = rig.spawn(FULL, "cache", "--upstream", url(*rig.stores), *flags)
    loops = until(lambda: again.poll() is not None, 5)
    return ["one job aborted the cache" + (", and again at its next start" if loops else "")]


def members(rig, stores):
    (rig.dir / "owned.toml").write_text(JOBS + 'owner = "spec.template.spec.nodeName"\n')
    rig.cache(EDGE, "--edge", "--collections", "owned.toml")
    rig.put("/registry/jobs/default/k", JOB)
    codes = [get(EDGE, "/apis/batch/v1/jobs?fieldSelector=spec.template.spec.nodeName=n1")[0] for _ in range(3)]
    time.sleep(2)
    dead = [port for port, it in zip(rig.stores, stores) if it.poll() is not None]
    print("the node's lists:", codes, "; members that ended:", dead, *(last_words(rig, port) for port in dead[:1]))
    return [f"a node's list of its jobs aborted {len(dead)} of 3 members"] if dead else []


def check(rig):
    stores = rig.three_stores()
    return [fault for case in (cache, members) if case.__name__ in (sys.argv[1:] or [case.__name__]) for fault in case(rig, stores)]


main(check)
