# A slice that grew after it was fetched filled an edge

Status: fixed.

**Found by** a model that read the code, and reproduced by the model that fixed it.

**How it showed.** Clients listed all pods on an edge, each before the last had read its answer, while the pods grew from one to 64 MiB. The edge held all of them with a `--slice-bytes` of 8 MiB, and answered a node's list with 429.

**Cause.** Only a source judged a slice's size, when it sent it. The edge counted the growth, but drops no slice that is being read. A watch alone does not keep a state, so it took overlapping lists.

**Fix.** A state that has grown by the limit for its kind of slice serves no further reader. The next one asks the source again, and is passed on if the slice is too large.

**Test.** `edges::a_collection_that_has_outgrown_an_edge_is_passed_on`, and `bugs/scripts/growing_slice_fills_edge.py`.

**Cost.** None known. One step of growth, which is at most the window, stays until the earlier readers have finished.
