# A burst of pods with 31 labels stopped all consistent reads

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** After 100,000 such pods, reads were refused for 10 to 12 s. With 33 labels, which share one posting, it was 0.6 s.

**Cause.** No event was published before its postings were made, and there were 3.1 million.

**Fix.** Once a publication has 512 changes to the postings, further objects get only the posting of those with many labels, which makes them candidates for any label's selector. Their own postings are made, in key order, whenever the cache has caught up with the store. That holds for changes and deletions too. With a debug build at a load of 110 on 32 cores, the cache was fresh after 2.3 to 2.9 s and refused no read, in five runs. Before, it took 7 and 11 s.

**Test.** `a_burst_puts_its_labels_off_and_its_objects_stay_candidates_until_they_are_posted` in `crates/mirror/src/index/mod.rs`.

**Cost.** Until then a list by label has to test those objects, which here took 0.2 s instead of 0.04 s, for about 3 s. Each takes some 400 bytes meanwhile. The burst still takes longer than with 33 labels. In front of kube-apiserver, the histories of what it has shown still make their postings at once.

**Tried and failed.** Making each batch's postings on all cores cut the stall only to 4.1 to 5.3 s with release builds, since the work was the same.
