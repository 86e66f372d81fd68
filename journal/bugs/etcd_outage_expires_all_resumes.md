# In front of etcd, a restarted cache answers every resume with 410 after 20,000 revisions, which is 7 s at 3,000 writes a second

Status: fixed.

**Found by** a model tester of the system at scale.

**How it showed.** After 24,000 writes, with nothing compacted, all 50 agents got 410 from a restarted cache.

**Cause.** A cache fetched at most 20,000 older revisions from etcd, because a watch from further back holds up etcd's writes.

**Fix.** The depth grows with the clients that wait, up to 130,000 revisions, and is read [in rounds of one pass each](../long-outages-on-etcd.md).
In front of kube-apiserver, a long past [comes from there](../past-from-kube-apiserver.md) as far as it remembers.

**Test.** `TestAFleetResumesFromFarBackOnEtcdAndSoDoesItsLastClient`, `TestGatewayResumesAfterALongOutage`, and the scripts
`bugs/scripts/etcd_outage_expires_all_resumes.py` and `resume_after_long_outage_on_etcd.py`.
