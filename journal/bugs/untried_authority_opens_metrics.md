# While an authority was untried, certificates that the API refused got the metrics

Status: fixed.

**Found by** a model that read the code.

**How it showed.** One of several authorities of one name had no probe. Clients of a dropped authority, and of one that only `--ca` held, then got 401 for pods but 200 for `/metrics` and `/tidemark/status`. So did the untried authority's, which got 429 for pods.

**Cause.** Those two paths went by `--ca` alone while any key was [untried](../doubted-authorities.md), so that the operator could see the problem.

**Fix.** Once kube-apiserver's authorities have been read, they judge a caller as every other path does. The 429 names the command that ends it, and `tidemark status` prints that.

**Test.** `while_a_key_is_untried_the_metrics_refuse_whomever_the_other_paths_do` in `crates/gateway` failed without the fix. There is no script.

**Cost.** A scraper whose own authority is untried gets 429, so it reports the cache as down instead of raising `UntriedAuthority`.
