"""One write that is within every limit does not stop the store. The limit on compared keys is there for that.

Three members hold 500 config maps of 250 KiB. A writer sends one Txn: a put, and 63 nested Txns of 63 compares, each of which
says that no config map's value is "x". That is under 2 million keys. It may be applied or refused, but another client's small
puts and a cache's lists must not fail for over 10 s.
CONTROL=1 compares versions and not values.
"""

from bulk import *

KEYS = field(3, "/registry/configmaps/") + b"\x82\x04" + varint(21) + b"/registry/configmaps0"


def check(rig):
    rig.three_stores()
    lines = lambda i: "".join(f"option{n} = {os.urandom(4).hex()} # of number {i}\n" for n in range(6200))
    calls(
        STORE,
        "KV/Put",
        (field(1, f"/registry/configmaps/d/c{i}") + field(2, json.dumps({"data": {"text": lines(i)}})) for i in range(500)),
        8,
    )
    rig.cache(FULL)
    time.sleep(2)
    unequal = field(1, 3) + (field(2, 0) + field(4, 7) if os.environ.get("CONTROL") else field(2, 3) + field(7, "x")) + KEYS
    request = field(2, field(2, field(1, "k") + field(2, "v"))) + field(2, field(4, field(1, unequal) * 63)) * 63
    stream = call(h2lite.Client(STORE), "KV/Txn", request)
    time.sleep(0.5)
    began, other, codes = time.monotonic(), h2lite.Client(STORE + 1), []
    while time.monotonic() - began < 45:
        put = call(other, "KV/Put", field(1, "small") + field(2, "v"))
        until(lambda: put.ending, 15)
        codes.append(get(FULL, "/api/v1/pods")[0])
        if put.body and codes[-1] == 200:
            break
        time.sleep(0.5)
    took = time.monotonic() - began
    print(
        f"a Txn of {len(request)} bytes ({stream.ending}); puts and lists {'worked again after' if put.body else 'still failed after'} {took:.0f} s; the cache's answers: {codes}"
    )
    return [f"one Txn stopped all writes and consistent reads for {'' if put.body else 'over '}{took:.0f} s"] if took > 10 else []


main(check)
