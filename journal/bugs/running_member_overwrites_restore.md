# A member that still ran wrote into a restored directory

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The directory was moved away and restored before the member was stopped. The member wrote its next snapshot there, and the next start served the unrestored data.

**Cause.** The lock was on the directory's handle, and files were reached by its path.

**Fix.** Every file is opened, renamed, listed and removed through the locked handle.

**Test.** `crates/tidemark/tests/cluster/store/moved_directory.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
