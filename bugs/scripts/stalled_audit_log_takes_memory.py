"""While the audit log cannot be written, the events that wait for it take a bounded amount of memory (the code says about 100 MB).

Nobody reads the cache's standard output, where it audits reads of secrets by default. A caller whose certificate no authority signed
makes 1,000 such requests with a User-Agent of 900 KB, and gets 401 for each. kube-apiserver cuts that header to 1 KB in its log.
CONTROL=1 lets the output be written.
"""

import os, subprocess
from rig import API, CACHE, Path, Rig, ask, main, need


def stalled_output(rig: Rig) -> list[str]:
    rig.certificate("stranger", "/CN=stranger", None)
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    output = subprocess.DEVNULL if os.environ.get("CONTROL") == "1" else subprocess.PIPE
    cache = rig.spawn("cache", *rig.cache_argv(rig.kubeconfig(API, "tidemark")), stdout=output)
    rig.wait_ready("cache", cache, lambda: rig.call(CACHE, "/readyz"))

    def megabytes() -> int:
        return int(Path(f"/proc/{cache.pid}/statm").read_text().split()[1]) >> 8

    before, conn = megabytes(), rig.connect(CACHE, "stranger")
    for _ in range(1000):
        status = ask(conn, "/api/v1/secrets", headers=[("User-Agent", "a" * 900_000)]).status
        need(status == 401, f"the stranger got {status}")
    lost = [
        line for line in rig.call(CACHE, "/metrics").body.decode().splitlines() if line.startswith("tidemark_gateway_audit_events_lost")
    ]
    growth = f"1,000 refused requests took the cache from {before} to {megabytes()} MB, with {lost}"
    print(f"  {growth}")
    return [growth] if megabytes() - before > 400 else []


main(stalled_output)
