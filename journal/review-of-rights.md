# Reading everything that decides who may see what

**Problem.** At `233da60` the gateway passed its own tests and the comparison with kube-apiserver. [Earlier readings](reviews.md) had
each found what such tests miss, so a model that had written none of it read the gateway, the cache's side of it, the handshake and
the rights on the newer gRPC calls. A bug counted once a test had failed on it.

| Bug | Fix | Why the tests had missed it |
| --- | --- | --- |
| A certificate whose authority had been removed kept working on an open connection, and the front proxy vouched for it. One that was just added to `--ca` was believed for up to 10 s, even if kube-apiserver did not know it | Each chain is judged again by both `--ca` and kube-apiserver's authorities, as of the last 10 s | The authorities never changed while a cache ran |
| A custom object nested over 1,000 deep, which kube-apiserver accepts, was left out of lists and watches by label with status 200 | Behind a gateway, a value that does not parse may match any selector. Its kind's reads are passed on, and its watches fail | Only kube-apiserver wrote in those tests, and it was taken to write nothing malformed |
| The warning and the error about such a value named its key to callers with rights in another namespace | The gateway's callers are told no other names, as nodes already were | The same |
| A custom object written in one version lacked the defaults of the stored version, which kube-apiserver adds on reading | A kind is passed on if a write in a served version can miss such a default | In the test data, all versions of a kind had the same defaults |
| A read that had waited was answered although its kind's release or definition had changed meanwhile | The way is checked again after the read | It needs a slow read and a change at once |
| 1,024 unfinished requests without credentials held up every caller with a token, and every upgrade | Only strangers take turns. When those run out, a token is reviewed and shares a connection | No test had a hostile client |
| `shardSelector` was applied, although kube-apiserver ignores it unless a feature gate is on | It is passed on | Nothing sent it through a gateway |
| `sendInitialEvents=0`, or a label that spelled out an option, reached events from before a kind was shown equal | The options are parsed, not searched for | Clients spell it `false` |
| A later page that the cache could not read went to kube-apiserver with our continue token | It expires | It needs a value to turn unreadable between two pages |
| A restarted cache forgot before which revision a kind had differed, so a resume from before a storage migration got the objects as they were stored | The config map records that a kind differs, and then from which revision it is equal. Passing on every resume from before a restart would have needed no record, but would hand kube-apiserver the fleet | No test restarted a cache after a migration |
| A field selector that only a newer release knows was answered, where an older kube-apiserver gives 400 | Each comparison tries every field on one name, and a refused field is passed on. A table of releases would need upkeep, and would miss feature gates | Only objects were compared |
| Answers from memory lacked the warning about a deprecated built-in kind | They repeat the warnings that came with the comparison's list | The same |

The three about custom objects were shown on kube-apiserver 1.34. The others were shown on the scripted one or in unit tests. That kube-apiserver
ignores `shardSelector`, and keeps publishing a removed authority, comes from knowing its source and was not run.

**Options for the authorities.** Comparing the two bundles once, and trusting the port if they agree, costs nothing per client but
says nothing of connections that are older than the comparison. Checking the chain at every request, as kube-apiserver does, costs a
signature each time. We check it once per client and reading, which also lets intermediate authorities work when the bundles differ.

**Nothing was found** in the verifier of version 1 and `CA:TRUE` certificates, the health checks without a certificate, the rights
of kubeadm's etcd client, the local RBAC and node rules, the stripping of headers, WebSockets, the advance write, or the rights on Lock,
Election, Select, Changes and passed-on writes. Nor in the kubeconfig's parser, upgraded connections, the checking of stored
protobuf, or its conversion to and from JSON.

## Seen and left

- A difference that no cache ever saw leaves no record. If a kind is migrated before the first cache starts, or differs and is migrated
  while all are down, a resume from before the migration can get the objects as they were stored. So can one at a restarted cache that may not write the config map.
- The authorities are reread only while some kube-apiserver answers.
- Strangers can still hold up other strangers, anonymous callers among them.

## Not read

The protobuf schema table, the JSON scanner, the watch follower, the sending of chunked bodies, and the store's own Raft and
operator calls.
