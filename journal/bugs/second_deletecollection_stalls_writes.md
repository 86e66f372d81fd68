# A second deletion of a collection stalled its client's writes

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A controller was deleting a collection of 22 MB, and began to delete one of 1 MB. That got 429 after 10 s, and the controller's other writes stood still meanwhile.

**Cause.** A streamed list has no length, so each deletion waited for 48 MiB of the memory for writes. A client may hold 64 MiB, the first deletion kept its whole list to the end, and later writes queued behind the waiter.

**Fix.** A deletion holds at most 4 MiB of a list. It reads a larger one again in pages of metadata, all from one snapshot, and keeps only the names. It then answers with a `Status`, which is the type that Kubernetes' OpenAPI gives for this verb.

**Not chosen.** Deleting each page before reading the next would need the snapshot for minutes. Reading each page from a fresh snapshot would delete objects that were created after the request, which kube-apiserver keeps.

**Test.** `a_collection_of_more_than_a_clients_memory_for_writes_is_deleted` and `a_large_deletion_keeps_to_its_options_and_a_small_one_answers_with_its_list` in `crates/tidemark/tests/cluster/own_platform/writes/deletions.rs`, and `bugs/scripts/second_deletecollection_stalls_writes.py`.

**Cost.** A deletion of 4 to 48 MiB no longer answers with its objects, and reads its first 4 MiB twice. The names count against the client's memory for writes, so over a million long names in one request can still delay that client's other writes.
