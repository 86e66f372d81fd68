# Two disks from a time with two voters can hide the writes of five

Status: open.

**Found by** a model, by reasoning about [another bug](disks_from_suspension_lose_writes.md).

**How it would show.** A cluster has two voters, for example while one of three is suspended, and both disks are copied. It later grows to five. Both members start from the copies while no other reaches them, and serve without the later writes. It has not been run.

**No fix is possible,** short of forbidding such growth. The two see exactly what they would have seen after a power cut at the time of the copies, when they had to serve. [The related cases are mended](../recovery.md#growing-past-what-old-disks-know).

**What to do.** Delete earlier copies of its disks when a cluster grows, as the manual says.

**Test.** None.
