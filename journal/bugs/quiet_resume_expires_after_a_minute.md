# A watcher of one namespace or object that has missed nothing gets 410 after a minute

Status: fixed.

**Found by** a model tester of clients that take no bookmarks, such as Python's and JavaScript's.

**How it showed.** A client listed one namespace's pods, a pod was created in another, and 70 s later its resume got 410. kube-apiserver served it.

**Cause.** Of the events that had left the window, a cache knew only which collections and owners they concerned. In front of kube-apiserver it knew only the kind.

**Fix.** HTTP watches now also use the record of directories and deleted keys that the etcd port had (`View::was_quiet_in`), and a kind uses the mirror's `Trimmed`.
A watch of one owner still goes by that owner alone, so that a node learns nothing of its neighbours. A label selector counts as its whole namespace or collection.

**Test.** `ranges::a_directory_or_key_is_quiet_exactly_from_its_last_forgotten_event`, and `bugs/scripts/quiet_resume_expires_after_a_minute.py`.
