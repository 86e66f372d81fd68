# A forwarded informer keeps the old form if the only cache is killed within a second of a change to the CRD

Status: fixed.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** A CRD gained a default while its objects were being written, and the cache was killed 0.5 s later and restarted. An informer whose watch was forwarded resumed with no 410 and kept an object without the default, in 5 trials of 5. The manual promises 410 after a change to the CRD. It passes with SIGTERM, with a kill after 3 or 4 s, and for a watch from memory. The build before 4681c7e4 has the fault too, and so has an informer at kube-apiserver itself.

**Cause.** Forwarded events took the client past the date of the CRD before the floor rose, 1 s later. That the rise was due was known only in memory, so a cache that started raised no floor.

**Fix.** Forwarded events of a custom kind are held from a write to its CRD until the cache has surveyed that and raised the floor, if it must. The client stays below the date of the CRD, which every cache reads from the store. If the survey keeps failing, events pass, as reads do.

**Test.** `TestGatewayTakesNoForwardedWatchPastAChangeOfItsCRD`, and `bugs/scripts/killed_cache_leaves_floor_unraised.py`.

**Cost.** Any write to a CRD delays the forwarded events of its kind by one survey.

**Dropped.** Raising the floor at a cache's start if the note is older than the CRD. A new label on the CRD would then expire the watches at all other caches.
