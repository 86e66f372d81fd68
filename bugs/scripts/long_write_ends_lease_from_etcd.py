"""Right: a lease that is renewed on time never ends early (docs/etcd-api.md, Leases).

A plain writer keeps renewing, at a cache, a lease of 3 s that etcd itself has granted. etcd then takes about 8 s to apply one write.
With CONTROL=1 an administrator holds the lease.
"""

from etcdrig import main
from long_write import hold_lease_from_etcd

main(lambda rig: hold_lease_from_etcd(rig, begins_during_write=False))
