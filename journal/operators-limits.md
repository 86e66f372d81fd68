# What the operator's limits mean to a cache

**Result.** A cache obeys the FlowSchemas that an operator has made, and leaves Kubernetes' defaults to its own fair queue. Held to no shares, a user gets 1 of 20 lists at
once from the cache, as from kube-apiserver; before, it got all 20. On its own, a cache follows a file of priorities and rates. This decision stands.

## The problem

Two model testers tried a cache as new users, with an add-on that listed in a loop. Nothing named the client, and nothing could limit it. In front of kube-apiserver the cache
[undid the limit](bugs/flow_schema_is_ignored.md) that was already there.

## FlowSchemas

The matching and the arithmetic of seats follow `pkg/util/flowcontrol` of k8s.io/apiserver 0.37.3. The options were weighed by that arithmetic, and only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Kubernetes' default levels | Apply them as they are | No. All nodes share `system`, which has 30 of 245 shares and 3,200 places to wait in. A restart brings 144,000 watches in a second |
| | Take only their shares as weights | No. Service accounts have 100 shares, so one add-on would outweigh all nodes three times |
| | Leave them to the fair queue, unless the operator has taken the schema or the level over | Chosen. kube-apiserver's own annotation says which objects it maintains, so no list of names is needed |
| Shares | A level's weight is its shares | No. Wide lists weigh a 32nd of other reads, so a level of 5 shares would lift an add-on's lists above a controller's |
| | Shares scale the weight that the read has anyway | Chosen, with the API's default of 30 as one |
| Caps | Cap every level at its nominal seats | No. kube-apiserver lets a level borrow idle seats, so the cache would be the stricter |
| | Cap a level that limits its borrowing or rejects, at the most that it could borrow | Chosen. kube-apiserver moves seats every 10 s by demand, and the weights already do that here |
| Where the objects come from | The cache's copy of etcd | No. It is complete only some time into a start, which is when a flood hurts most |
| | List and watch them at kube-apiserver, and list again at each change | Chosen. They are a few dozen small objects, and nothing waits for them |

The first build passed its unit tests and limited nobody: kube-apiserver writes `"namespaces": null` in its own schemas, and the parser took only a list. `tidemark status` named the
cause at once, which is a reason to keep that report.

A wrong guess was that one seat would cap a looping add-on. Sixteen loops that had got 94 lists of 2 MB a second still got 69, because the one that holds the seat is answered so quickly.
So a priority level can also have a rate, in an annotation that kube-apiserver ignores.

## The file

| Choice | Why |
| --- | --- |
| The last matching limit counts | A command can then append, and leave the operator's comments alone. With the first, an added limit could be hidden without a word |
| Limits can name user agents | An add-on may use its node's certificate, and without TLS there are no users at all |
| A limit on bytes slows answers, and does not only refuse requests | Bytes are known only as they are sent. A thousand lists that begin together would all pass, and a watch makes no further request |
| A limit that only reports is matched apart | Trying a limit must not lift the one that is in force |
| Rates are for each cache | A shared count would need the caches to talk to each other under the very load that it limits |
| A missing or bad file stops a starting cache | A misspelt path would otherwise mean no limits. A running cache keeps what it has, and alerts |
