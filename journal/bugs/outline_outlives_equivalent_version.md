# An outline vouched for an object whose version was no longer equivalent

Status: fixed.

**Found by** a review of what decoding reads from a collection.

**How it showed.** An object in protobuf was outlined while its version was among the collection's `equivalent-versions`. Under a definition without that version, decoding refused it, but its outline still gave a good object.
So whether it was served as the collection's version depended on whether it had an outline.

**Cause.** An outline's id left out the equivalent versions. In JSON such an object is rewritten, and so has no outline. In protobuf it has one. That came to matter once members outlined declared collections, and kept outlines in files.

**Fix.** The id covers them.

**Test.** `an_outline_is_passed_over_once_its_objects_version_is_no_longer_equivalent` in `crates/kube` failed without the fix.
