"""Plain objects, made through the API, read the same at a cache that has their kind in memory as at kube-apiserver. CONTROL=1 reads only what is known to agree."""

import os

from rig import API, CACHE, DEFAULT, diff, main, need, until

METADATA = "application/json;as=PartialObjectMetadata{};g=meta.k8s.io;v=v1"


def small_differences(rig):
    rig.start()
    labels, sets, slices = {"a": "b"}, "/apis/apps/v1/namespaces/default/daemonsets", "/apis/resource.k8s.io/v1/resourceslices"
    template = {"metadata": {"labels": labels}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(sets, {"metadata": {"name": "d"}, "spec": {"selector": {"matchLabels": labels}, "template": template}})
    pool = {"name": "p", "generation": 1, "resourceSliceCount": 1}
    rig.write(slices, {"metadata": {"name": "s"}, "spec": {"driver": "d.example", "nodeName": "n", "pool": pool}})
    for name in "ab":
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": name}})
    reads = [(f"{sets}/d", "application/json")]
    if os.environ.get("CONTROL") != "1":
        reads += [
            (f"{sets}/d", METADATA.format("")),
            (f"{slices}/s", "application/json"),
            (f"{DEFAULT}/pods", METADATA.format("List")),
            ("/api/v1/configmaps?limit=1&fieldSelector=metadata.namespace%3Ddefault", "application/json"),
        ]
    found = []
    for path, accept in reads:
        read = lambda port: rig.call(port, path, headers=[("Accept", accept)])
        # The manual says that these two are passed on, so there only their kind must come from memory.
        is_passed_on = "?" in path or path.startswith(sets) and "as=" in accept
        probe = (path.partition("?")[0], "application/json") if is_passed_on else (path, accept)
        need(
            until(lambda: "Tidemark-Revision" in rig.call(CACHE, probe[0], headers=[("Accept", probe[1])]).headers, 20),
            f"{probe[0]} does not come from memory",
        )
        answers = [read(port).json() for port in (CACHE, API)]
        for answer in answers:
            answer["metadata"].update({"continue": None, "resourceVersion": None})
        found += [f"{path}{' as metadata' * ('as=' in accept)}: {line}" for line in diff(*answers)]
    return found


main(small_differences)
