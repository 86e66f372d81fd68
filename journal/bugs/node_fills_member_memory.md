# Any certificate could take a member's memory

Status: fixed.

**Found by** a model tester who loaded the servers with odd requests.

**How it showed.** A node began 300 calls of Raft's and the operator's services and left each 4 MB request unfinished. The member grew from 33 to 1,190 MiB.

**Cause.** tonic reads a whole message before the handler checks the caller.

**Fix.** Both services check the role on the request's headers.

**Test.** `a_caller_without_the_role_is_refused_before_its_request_is_read` in `crates/tidemark/tests/cluster/store/costly_requests.rs`.

**Cost.** None. Members and administrators are still trusted with unfinished requests.

**Tried and failed.** Nothing.
