# In front of members of 0.3.0, an edge resumed a watch across a restore

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A client held a version that a restore took back. It resumed its watch of that name at an edge, got only bookmarks, and kept that version for good.

**Cause.** 0.3.0 says that a key has been quiet since its `mod_revision`, which a restore keeps. 0.4.0 mended that in the member alone, and an edge believed any member.

**Fix.** A source now says that it knows where its history begins (`knows_its_start`). From one that does not, a cache takes the past of a single key only back to its own start.

**Test.** `crates/tidemark/tests/cluster/edited_slices.rs`, which has the store answer as 0.3.0 did.

**Cost.** Members of 0.4.0 do not say it either. An edge that is upgraded before its members answers 410 to a watch of one name from before it started.

**Tried and failed.** Nothing.
