# Commented block breaks kubeconfig

Status: fixed.

**Found by** a model tester of everyday clients.

**How it showed.** A cache did not start ("bad YAML at line 43") if its `--kubeconfig` had a long block of comments right after `users:`, `clusters:` or `contexts:`. kubectl takes the file.

**Cause.** The YAML library buffers at most 32 comments by default, as in [commented block breaks crd](commented_block_breaks_crd.md).

**Fix.** The reader skips comments.

**Test.** `a_long_block_of_comments_is_skipped` in `crates/gateway/src/apiservers/kubeconfig.rs`, and `bugs/scripts/commented_block_breaks_kubeconfig.py`.

**Cost.** None.
