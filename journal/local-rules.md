# When the cache applies Node and RBAC itself

**Result.** It does so by default wherever the `/flagz` of every running kube-apiserver that it uses proves them right. `--authorization-mode` now speaks only for a
kube-apiserver that hides its flags, and is refused where they contradict it. [A later fix](bugs/denying_webhook_is_skipped.md) superseded what this entry says about metrics, balancers,
and the time in which no kube-apiserver runs.

**Problem.** The flag was the operator's word, and the shipped static pod gave it. With `--authorization-mode=Webhook,Node,RBAC` at kube-apiserver, a user whom the
webhook denied could read secrets at the cache. Without the flag each read costs a review, which limits a fleet's return. This is a matter of right answers, so only the chosen option was built.

| Source of proof | Why not |
| --- | --- |
| Reviews of a few sample reads | A webhook may deny only the read that was not tried |
| kube-apiserver's mirror pod | Only some installers make one, it lags behind the process, and a kubelet writes it |
| The metrics of its authorizers | A webhook appears there only once it has been asked |
| `/debug/pprof/cmdline` | 404 on 1.34 and 1.37 |
| **`/flagz`** | Chosen. It is on by default from 1.36, and has the gate `ComponentFlagz` before |

- **Order counts.** The first authorizer with an opinion decides, and only a webhook ever denies. So `Node,RBAC,Webhook` proves both, and `Node,Webhook,RBAC` proves one.
- **`--authorization-config` proves nothing.** kube-apiserver reloads that file, so it can gain a webhook with no restart.
- **A proof lasts as long as its connection.** A restart closes it, so nothing is decided by the flags of a process that has gone. While no kube-apiserver runs, only the flag counts.
- **Behind a balancer** the cache sees the flags of the process that its connection leads to. A review would be decided by one process too.
- **A refused flag does not end the cache.** The webhook arrives with a restart of kube-apiserver, and all caches would then stop together. The cache goes by
  kube-apiserver's flags, logs an error, and `tidemark status` reports a problem.

## The rules in 0.6.0

The cache uses its own copy of the pods, roles and bindings, which it proves fresh for each read. It reviews only what that copy does not allow,
and whatever it cannot prove within 3 s, as when etcd has no quorum. Which authorizers it applies depends on the `/flagz` page of every running kube-apiserver that it reaches, behind a balancer too.
While it reaches none, it applies neither.

**The cache verifies a service account's token itself** if the running kube-apiservers show their flags and agree on them. It checks the signature against
`/openid/v1/jwks`, the issuer, the audience and the time. In the same proof as the rules, it checks that the account, and the pod or node that the token is bound to,
still exist and are not being deleted. Every other token is reviewed. So are all tokens if kube-apiserver has `--token-auth-file` or an external signer.
