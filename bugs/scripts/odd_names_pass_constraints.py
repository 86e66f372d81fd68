"""The cache must refuse every client certificate that kube-apiserver refuses.

An authority may sign only for good.example and IPv6. It signs certificates with odd alternative names, and each reads secrets at both.
CONTROL=1 tries only ordinary names.
"""

from rig import *

EMAIL, DNS, URI, ADDRESS = 0x81, 0x82, 0x86, 0x87
ORDINARY = [(URI, b"spiffe://good.example/a"), (URI, b"spiffe://bad.example/a"), (EMAIL, b"a@good.example"), (DNS, b"bad.example")]
ODD = [
    (URI, b"https://bad.example\\@good.example/"), (URI, b"https://a b@good.example/"), (URI, b"1a://good.example/"),
    (URI, b"a_b://good.example/"), (URI, b"https://good.example/?a#%zz"), (URI, b"https://a[.good.example/"),
    (EMAIL, b"a@bad.example@x.good.example"), (EMAIL, b'"a b"@good.example'), (ADDRESS, bytes(10) + b"\xff\xff\x0a\0\0\1"),
]  # fmt: skip


def der(tag, *parts):
    return bytes([tag, len(content := b"".join(parts))]) + content


def check(rig):
    permitted = [der(0x30, der(tag, b"good.example")) for tag in (EMAIL, DNS, URI)] + [der(0x30, der(ADDRESS, bytes(32)))]
    constraints = "nameConstraints=critical,DER:" + der(0x30, der(0xA0, *permitted)).hex()
    rig.certificate("narrow", "/CN=narrow", None, "basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign", constraints)
    rig.append("narrow.crt", to="client-ca.crt")
    rig.start()
    faults = []
    for tag, name in ORDINARY + ODD * (not os.environ.get("CONTROL")):
        rig.certificate(
            "odd",
            "/O=system:masters/CN=odd",
            "narrow",
            "extendedKeyUsage=clientAuth",
            "subjectAltName=DER:" + der(0x30, der(tag, name)).hex(),
        )
        api, cache = (rig.call(port, f"{DEFAULT}/secrets", user="odd").status for port in (API, CACHE))
        print(f"  {name!r}: {api} at kube-apiserver, {cache} at the cache")
        need((tag, name) != ORDINARY[0] or api == cache == 200, "an ordinary name is refused")
        faults += [f"{name!r} reads secrets only at the cache"] * (cache == 200 != api)
    return faults


main(check)
