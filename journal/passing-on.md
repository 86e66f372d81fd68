# Rights, and passing requests on

**Problem.** In front of kube-apiserver, rights must be exactly its own, and a fleet's return must not turn into a storm of reviews.

**Only a yes is ours.** The cache never refuses a read on grounds of rights. Denied, anonymous and impersonating requests go to
kube-apiserver. That costs a denied request a review and a second trip. In return there is no second implementation of impersonation,
of the settings for anonymous callers or of the wording of refusals. It also means that the cache's own rules may be incomplete, so
long as they are sound: rare grounds, such as a secret behind a persistent volume, are left to a review.

**Reviews or our own rules.** Both were built, and both stay, because a webhook that denies can be honoured only by a review.
`compat/bench nodes` with 5,000 nodes of ten watches each, 40,000 pods, three caches, three kube-apiservers 1.37 and three etcds on one
32-core machine that other work kept busy:

| Rights decided by | Load average | Nodes fresh, p50 and p99, s | Write p99, s | Passing on adds, ms |
| --- | --- | --- | --- | --- |
| own rules | 41 to 52 | 1.96, 2.41 | 4.7 | 0.84 |
| own rules | 61 | 2.47, 3.59 | 2.7 | 0.44 |
| own rules | 37 to 43 | 4.22, 4.53 | 3.2 | 0.71 |
| own rules | 92 | 4.16, 7.26 | 4.8 | 0.61 |
| own rules | 63 to 93 | 14.95, 17.77 | 69 | 0.79 |
| reviews | 47 to 50 | 4.32, 6.41 | 3.8 | 0.60 |
| reviews | 66 to 127 | 12.08, 106 | 67 | 0.68 |

These are all the runs that got as far as a result, on successive builds. None counts as a result for the main job, since write p99 is
over a second in each. Those writes go straight to etcd, from the process that also plays the 50,000 informers. We did not find out why
they stalled for a minute in two runs. The two runs at like load, one after the other, put reviews at 2.7 times the p99 of our own rules.

A node's ten watches need ten different reviews, so remembering answers does nothing for a restart. Asking once for a whole group was
rejected: a yes for `system:nodes` does not show that no authorizer denies one of its members.

The node rules keep no graph. They look through the node's pods in the request's namespace, by the index that its pod watch already uses.
RBAC keeps an index from subjects to bindings, brought up to date from the window when a request needs it, and reads roles from the state.

**What failed.**

- Tokens and anonymous callers first shared HTTP/2 connections. kube-apiserver sends GOAWAY on a connection that carries an
  unauthenticated request, so the differential test saw good writes fail with 502 beside bad tokens. They now use a pool of HTTP/1.1
  connections. Only watches whose token has passed a review share HTTP/2.
- A certificate with no common name was taken for an anonymous caller, as kube-apiserver's x509 code alone suggests. The whole chain
  of authenticators answers 401.
- A cache that lagged first fell back on reviews. On an overloaded machine that would add 50,000 requests to the overload. It now waits.
- `--ca` was first documented as having to equal kube-apiserver's client authorities. A bundle with etcd's authority is too natural a
  mistake, so the cache now reads kube-apiserver's own list.
