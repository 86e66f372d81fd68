"""Right: "a move leaves its source read-only, by raising etcd's CORRUPT alarm, so that a forgotten client loses no write" (docs/migration.md).

After an import from etcd 3.5, a maintenance job clears each NOSPACE alarm that etcd lists, and no other. A put must still be refused, and so must one
after a second import. CONTROL=1 has no such job.
"""

import etcdrig
from etcdrig import ETCDS, STORE, TOOLS, Kv, etcd, main, need, url
from operator_rig import CONTROL

NOSPACE, CORRUPT, DEACTIVATE = 1, 2, 2


def check(rig):
    etcdrig.ETCD = TOOLS / "bin/etcd-3.5"
    etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put("early", "x")

    def import_into(directory):
        rig.run("import", "--etcd-servers", url(ETCDS[0]), "--name", "a", "--data-dir", directory, "--members", f"a={url(STORE)}")

    def takes_put():
        return kv.call("KV/Put", f1="late", f2="x") is not None

    import_into("first")
    need(not takes_put(), "there was no fence")
    for alarm in kv.call("Maintenance/Alarm").each(2):
        if alarm[2] == NOSPACE and not CONTROL:
            kv.call("Maintenance/Alarm", f1=DEACTIVATE, f2=alarm[1], f3=NOSPACE)
    need(any(alarm[2] == CORRUPT for alarm in kv.call("Maintenance/Alarm").each(2)), "CORRUPT has gone")
    faults = ["etcd lists CORRUPT, and confirms a put that the copy lacks"] * takes_put()
    import_into("second")
    return faults + ["it confirms another after a second 'imported and verified'"] * takes_put()


main(check)
