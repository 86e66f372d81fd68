# An edge serves at most 16 kinds by owner

Status: open.

Give edges `--full-caches`, or declare an `owner` for at most 15 kinds beside pods.

**Found by** a model tester of this release's fixes.

**How it showed.** Sixteen declared kinds with an `owner` were being watched at an edge. A node's list of its one pod then got 421, for all of the 20 s tried. 0.4.0 does the same.

**Cause.** A member keeps at most 16 indexes by owner, and gives up an unused one for a new one, even that of pods. The manual names that limit only for the slice stream, and calls a read wide only for its size.

**Tried and failed.** Nothing was built. Each index decodes every write to its keys, so the number needs a bound, and a higher one would only move the failure.
