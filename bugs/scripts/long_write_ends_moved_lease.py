"""Right: a lease that is renewed on time never ends early (docs/etcd-api.md, Leases).

etcd itself has granted a lease of 3 s, and takes about 8 s to apply one write. During that write, a plain writer begins to renew the lease at a cache.
With CONTROL=1 an administrator does.
"""

from etcdrig import main
from long_write import hold_lease_from_etcd

main(lambda rig: hold_lease_from_etcd(rig, begins_during_write=True))
