# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and
what went wrong on the way. [Where the time goes](where-the-time-goes.md) has the main job's present limits.

## Ten decisions that stand

1. A read is proven fresh by [a probe of the store](barrier.md) that began after it, and by [progress on one ordered watch](mvcc-watch-and-progress.md).
2. Both servers hold keys, past states and watchers in [one structure](history-structure.md), so a snapshot costs no copy and a watcher is a position.
3. A starting cache [serves from slices](slices.md) before its copy has arrived, and an edge never takes a copy.
4. A watch is [a row of its connection](own-http2.md), with no task of its own, and [large answers are rendered once](bulk-transfer.md) for all readers.
5. An overloaded server [finishes each node's handshakes together](dials-under-overload.md), and [undoes no work](shedding-in-storms.md).
6. In front of kube-apiserver, a cache serves [only versions that kube-apiserver has shown](shown-versions.md).
7. Every revision that a client names passes [one check](validity.md), and a restarted cache [still notices a rollback of etcd](witness.md).
8. No value is [packed against another owner's](no-shared-bases.md).
9. A member [never trusts its own disk alone](recovery.md), and what no disk can vouch for [takes an operator's order](orders.md).
10. [The checker](checker.md) shares no code with the servers, and the servers' logic runs in [a seeded simulation](simulation.md).

## All entries

**Baseline: `d9b89def84f6`.** The first commit that ran the Tidewater workload at full size with no
broken promise and every client fresh again. Six runs of `tidemark bench` on 32 cores (AMD EPYC,
virtual), each with a new seed: agents' p99 time to fresh 2.02 to 2.81 s, last controller 4.89 to
7.82 s, peak memory 3.1 GB for each cache and 2.9 to 3.0 GB for each store.

[Each bug](bugs/README.md) has an entry of its own, except the [open ones without a script](open-without-script.md).

| Entry | Decision |
| --- | --- |
| **Store and cache** | |
| [mvcc-watch-and-progress](mvcc-watch-and-progress.md) | What a watch and a progress notification prove, and what they do not |
| [history-structure](history-structure.md) | One structure for the keys, past states and watchers of both servers |
| [bad-values](bad-values.md) | Whom a damaged value concerns, and how the store notes that |
| [refusing-damage](refusing-damage.md) | Why the store refuses a damaged value, what it still has to take, and what that costs a put |
| [agreeing-on-damage](agreeing-on-damage.md) | The store and the caches select a damaged value alike |
| [one-record](one-record.md) | Packing and outlining a value once, for the log, memory, snapshots and feeds, and why no base can be lost (partly superseded by no-shared-bases) |
| [records](records.md) | Sending a value as it is held, with its outline, so that no cache decodes it |
| [packed-values](packed-values.md) | Holding values in a third of their size, so that a restart touches less memory (partly superseded by no-shared-bases) |
| [no-shared-bases](no-shared-bases.md) | Packing each value by itself, so that no size shows another owner's bytes |
| [large-reads](large-reads.md) | Sending gigabytes over gRPC in little memory |
| [connection-limit](connection-limit.md) | Hearing members and probes at a full server, and choosing a key exchange |
| [accepting-a-storm](accepting-a-storm.md) | Accepting a whole fleet's connections at once |
| [spare-dials](spare-dials.md) | No handshake for a dial that nobody waits for, and the balancer's file that allows it (partly superseded by dials-under-overload) |
| [silent-caches](silent-caches.md) | The balancer closes the connections of a dead or frozen cache, and of no busy one |
| [balancer-internal-sockets](balancer-internal-sockets.md) | The balancer talks to itself over TCP on loopback, so that a refused reload closes nothing |
| [pacing-dials](pacing-dials.md) | A cache tells its balancers how many dials to pass on, and takes slow replies for an overload |
| [slow-link-in-relist](slow-link-in-relist.md) | One slow link sets a relist's tail and loses watches. The pacer's part is fixed, and three other changes failed |
| [dials-under-overload](dials-under-overload.md) | A node's handshakes are made together, and other dials are closed by how far the cache is behind |
| [handshakes](handshakes.md) | Whose handshake goes first, and what a connection and a start cost |
| [tls-cost](tls-cost.md) | What TLS costs a storm |
| [clients-without-certificates](clients-without-certificates.md) | Health checks, and certificates that the TLS library refuses |
| [waiting](waiting.md) | Bounding the requests that wait |
| **Cache** | |
| [barrier](barrier.md) | How a read is proven fresh, and in how many round trips |
| [refill](refill.md) | Getting a restarted cache its data, with no revision pinned; from the members, a cache or a checkpoint |
| [starting-without-state](starting-without-state.md) | Serving resumes and a node's pods before the copy has arrived, and pacing that copy |
| [gathering-crowds](gathering-crowds.md) | What gives way to a storm: crowds' writes and the initial sync. Why huge pages stay |
| [crowd-budget](crowd-budget.md) | Crowds write as often as the idle cores allow. The copy and shared collections give way to a fleet's dials |
| [shared-past](shared-past.md) | When a storm of resumes shares one past of all keys, and when each takes its slice |
| [reaching-back](reaching-back.md) | Counting history as it is held, and refusing a hopeless past before fetching it |
| [slices](slices.md) | Holding part of the data, on a starting cache and on an edge |
| [one-way-to-read](one-way-to-read.md) | One source for each read, and pure functions for a resume and for the route of a gateway |
| [validity](validity.md) | One type and one check for a client's revision (its plan for peers is superseded by read-once) |
| [one-replica](one-replica.md) | Why the modes keep their own followers: a shared replica made the code longer |
| [edges-in-trouble](edges-in-trouble.md) | Keeping one slice, one index or one full cache from stopping an edge |
| [prefix-check](prefix-check.md) | Telling a mistyped prefix from an empty one |
| [writes-over-http](writes-over-http.md) | One compare-and-swap from a copy that may be stale, unknown outcomes, and the cost of a heartbeat |
| [kubectl-writes](kubectl-writes.md) | Strategic merge patches, YAML, `/scale` and deleting a collection, for kubectl and Helm |
| [schemas](schemas.md) | Checking objects by their CRD with a JSON Schema library, what `tidemark put` keeps, and what kubectl needs |
| [write-permissions](write-permissions.md) | What a node may write, who judges a list of writers, and revoking one certificate |
| [judging-with-the-act](judging-with-the-act.md) | One check for every change of a key, whose records become conditions of the write |
| [definitions-in-the-feed](definitions-in-the-feed.md) | One record of collections under the prefix, in place of leases between caches |
| [wide-reads](wide-reads.md) | What an edge does with a controller |
| [relay-window](relay-window.md) | How far a full cache may get ahead of an edge's client |
| [continuity](continuity.md) | Knowing that a reconnected etcd still has the cache's history |
| [trust](trust.md) | Trusting members and contents, and not addresses and connections (partly superseded by timelines) |
| [restores-of-etcd](restores-of-etcd.md) | Noticing a restore of etcd by its Raft index, and refusing reused revisions |
| [witness](witness.md) | A small file by which a restarted cache still notices a rollback of etcd |
| [acceptances](acceptances.md) | Only a later acceptance or a documented restore ends the evidence of a rollback, and no clock says which is later |
| [timelines](timelines.md) | A random id for each term of the store, by which a cache tells a restart from a rollback |
| [upstream-calls](upstream-calls.md) | One way to call upstream, and the three outcomes of a failed write |
| [stray-members](stray-members.md) | Which history a cache believes, and following members that move |
| [long-outages-on-etcd](long-outages-on-etcd.md) | Reading a long past from etcd, for a fleet and not for one client |
| [past-from-kube-apiserver](past-from-kube-apiserver.md) | Replaying a long past from kube-apiserver, and why the joined past is exact |
| [one-replay](one-replay.md) | What a replay really costs kube-apiserver, and making it once for all caches |
| [a-kind-that-lags](a-kind-that-lags.md) | Why a cache stalled after it left a busy kube-apiserver, and when a late kind makes a cache sick |
| [read-once](read-once.md) | Taking the copy of etcd from other caches, reading it in shares, and why no lost history is handed over |
| [replaying-side-by-side](replaying-side-by-side.md) | Why a saturated kube-apiserver replays slowly, opening more watches the slower they are, and giving up a lost past at once |
| [ended-watches](ended-watches.md) | What a controller and an administrator wait for after a restart, and a trial, taken back, of replacing a watch that kube-apiserver has ended but not closed |
| [kinds-from-peers](kinds-from-peers.md) | Taking a kind's objects and past from another cache, and getting the past sooner |
| [comparisons-in-the-store](comparisons-in-the-store.md) | Starting a large kind with no list |
| [listing-at-once](listing-at-once.md) | Listing a large kind at all kube-apiservers, and what else a storm asks of them |
| [cold-start-with-the-api](cold-start-with-the-api.md) | Why a cold start with only the API fed its own overload |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, phase by phase, beside the limit |
| [kubernetes-at-full-size](kubernetes-at-full-size.md) | 8,000 and 20,000 stock nodes between machines, and the copy of etcd |
| [api-only](api-only.md) | A barrier, resumes and an installation that need only the Kubernetes API |
| [where-tls-ends](where-tls-ends.md) | With only the API, a balancer that ends TLS is noticed and refused |
| [serving-before-the-copy](serving-before-the-copy.md) | Resumes in front of kube-apiserver while etcd is still being copied |
| [sparing-etcd](sparing-etcd.md) | Mass deletes and old resumes in front of etcd (partly superseded by long-outages-on-etcd) |
| [old-revisions](old-revisions.md) | Idle collections, and pages from before the window |
| [protobuf](protobuf.md) | Storing, serving and converting Kubernetes' protobuf (partly superseded by relist-once) |
| [converting-once](converting-once.md) | A large list in JSON proves that its objects convert, and converts them as it sends |
| [cutting-over](cutting-over.md) | Moving a fleet by closing a reloaded balancer's old connections, and a chart whose pods issue their own certificates |
| [gaining-trust](gaining-trust.md) | `tidemark preflight` and `tidemark verify` |
| [large-answers](large-answers.md) | Shards, rendering ahead, and compressing a live stream once |
| [gzip](gzip.md) | A deflate encoder of our own, and one reader on many cores |
| [equal-kinds](equal-kinds.md) | Comparing each kind with kube-apiserver's, which sampling could not keep true (superseded by shown-versions) |
| [shown-versions](shown-versions.md) | Serving only the versions that kube-apiserver has shown |
| [local-rules](local-rules.md) | When the cache applies Node and RBAC itself |
| [new-defaults](new-defaults.md) | When informers must list again after kube-apiserver restarts (partly superseded by upgrade-exemptions) |
| [upgrade-exemptions](upgrade-exemptions.md) | Sparing the kinds that an upgrade of kube-apiserver leaves as they were |
| [floors](floors.md) | One bound for every watch of a resource, forwarded or not |
| [passing-on](passing-on.md) | kube-apiserver's rights, and passing requests on to it |
| [restart-in-front-of-kubernetes](restart-in-front-of-kubernetes.md) | Resuming a fleet without fetches, token reviews or lists |
| [asking-as-the-caller](asking-as-the-caller.md) | Reviews in the caller's name, and leaving late reads to kube-apiserver |
| [safe-defaults](safe-defaults.md) | Six defaults that lost or leaked something |
| [doubted-authorities](doubted-authorities.md) | Asking kube-apiserver which of two authorities of one name it trusts |
| [who-gets-in](who-gets-in.md) | Verifying certificates as Go does, and keeping no review |
| [standing-in](standing-in.md) | Ending watches, failing and stopping as kube-apiserver does |
| [counting-a-resume](counting-a-resume.md) | Counting the events of the revision that a passed-on watch resumes from |
| [feed](feed.md) | Keeping up with many writes, and leaving a silent member |
| [admission](admission.md) | Who goes first: agents, controllers and greedy clients (superseded by scheduler) |
| [moving-watchers](moving-watchers.md) | Draining, rebalancing, and a cache that compaction overtook (partly superseded by shedder and pacing-moves) |
| [balancer](balancer.md) | A balancer that holds connections, and health checks that do not slow a restart (partly superseded by spare-dials) |
| [relist-once](relist-once.md) | One copy for all starting caches, shared lists of blocks, convoys, and conversions that are not kept |
| [bulk-transfer](bulk-transfer.md) | Rendering and compressing a large answer once for all its readers |
| [fan-out](fan-out.md) | Waking a watcher for each event, or in batches |
| [fair-queue](fair-queue.md) | Sharing a resource among priorities, kinds of caller and principals, by real cost |
| [operators-limits](operators-limits.md) | What FlowSchemas and the file of limits mean to a cache |
| [who-uses-the-cache](who-uses-the-cache.md) | Counting every request for `tidemark top`, in bounded memory |
| [shedder](shedder.md) | How many clients a sick cache should give away, and when it gets them back (partly superseded by shedding-in-storms) |
| [shedding-in-storms](shedding-in-storms.md) | Which connections an overloaded cache may close, and when it counts as well again |
| [pacing-moves](pacing-moves.md) | How fast clients may move, in a rolling restart and to a cache on trial |
| [whole-nodes](whole-nodes.md) | Sharing what every node copies, and keeping small watchers on time (partly superseded by scheduler and own-http2) |
| [own-http2](own-http2.md) | A watch as a row of its connection, in an HTTP/2 server of our own |
| [grpc-by-its-specification](grpc-by-its-specification.md) | Deadlines, and the status of a malformed call |
| [scheduler](scheduler.md) | One place that shares the cores, the link and the memory (partly superseded by fair-queue) |
| [object-decoding](object-decoding.md) | Reading each object's JSON once, and splicing in its revision |
| [hot-paths](hot-paths.md) | Where a restarted cache's time and memory go: page faults, key lookups, JSON on bitmaps |
| [split-revisions](split-revisions.md) | Why a watch from a revision of several events is too old |
| **Store** | |
| [sick-members](sick-members.md) | Finding a member that is only slow, and replacing it as leader |
| [slow-members](slow-members.md) | When a cache leaves a member that is slow but not silent |
| [raft-library](raft-library.md) | Which Raft library, and how much of it |
| [log-and-snapshots](log-and-snapshots.md) | The log's own format, and telling a torn tail from damage |
| [recovery](recovery.md) | Starting from a disk that may be old |
| [maintenance](maintenance.md) | Taking the vote from a stopped member, so that a second can crash |
| [showing-what-is-written](showing-what-is-written.md) | A member confirms and shows only what it has synced |
| [choosing-a-history](choosing-a-history.md) | Pausing when two histories meet, and leaving the choice to the operator (partly superseded by orders) |
| [lone-restarts](lone-restarts.md) | A lone store skips to the clock at each restart, and compacts its history |
| [lone-stores](lone-stores.md) | A lone store never grows in place, and a cluster never shrinks to one (partly superseded by orders) |
| [orders](orders.md) | Founding a store, and giving up a disk, only on an order |
| [one-protocol](one-protocol.md) | One protocol number, and no code for processes before 0.5.0 (partly superseded by carry-less) |
| [carry-less](carry-less.md) | Running beside 0.7.0 only, and what still reads older data |
| [store-restart](store-restart.md) | Restoring a snapshot that includes history (superseded by large-store) |
| [compaction](compaction.md) | Freeing history, and what a full store refuses |
| [write-path](write-path.md) | Where a write's milliseconds go |
| [rounds](rounds.md) | Gathering writes by default, holding the third member in reserve, and what each write still costs |
| [write-cost](write-cost.md) | Fewer rounds and fewer wake-ups for each write |
| [large-store](large-store.md) | 25 GB at 50,000 writes a second |
| [shared-feeds](shared-feeds.md) | Encoding a feed once for all caches |
| [slice-source](slice-source.md) | Serving slices to hundreds of edges |
| [joins](joins.md) | Joining slices on all cores, and a quicker zstd for them and for copies |
| [ten-million](ten-million.md) | What stood in the way of 10 million objects, and the memory that a member gives back |
| [busy-members](busy-members.md) | Members that write and feed at once |
| [known-store-faults](known-store-faults.md) | Mending five faults that 0.2.0 knew of |
| [mass-delete](mass-delete.md) | Deleting 400,000 keys in one revision |
| [restarts-and-writes](restarts-and-writes.md) | Failing no write that was never sent |
| [moving-in-and-out](moving-in-and-out.md) | Founding a store from etcd, and going back |
| [leases](leases.md) | Why renewals go through the log |
| [locks-in-front-of-etcd](locks-in-front-of-etcd.md) | Why a cache runs Lock and Campaign itself |
| [renewals](renewals.md) | Why renewals of leases have a path of their own |
| [new-history](new-history.md) | The first revision after a restore |
| **Checking and measuring** | |
| [manual](manual.md) | The promises that a shorter manual dropped, and the test that holds each |
| [checker](checker.md) | Checking every byte of a fleet's answers with no clock |
| [roofline](roofline.md) | What each unit of serving costs, beside the least that it can |
| [yardstick](yardstick.md) | Pinning processes apart, and where a restart's time goes |
| [simulator-cost](simulator-cost.md) | How much of a figure is the fleet simulator's |
| [fixed-bases](fixed-bases.md) | Packing each value against a text that is shipped for its kind, running beside 0.7.0 meanwhile, and what lies around a value |
| [real-pods](real-pods.md) | Pods that a real control plane stored, and 0.7.0's memory, lists and dials in the new benchmarks |
| [ci-on-eight-cores](ci-on-eight-cores.md) | What each step of CI costs, what is cached, and which tests need a larger machine |
| [simulation](simulation.md) | The seeded simulation, and the bugs planted to test it |
| [fuzzing](fuzzing.md) | What judges each fuzz target, and what they found |
| [independent-check](independent-check.md) | Each promise against a record of clients: at peak writes, in every mode, and with power cuts |
| [earlier-checks](earlier-checks.md) | The audit's runs, what it missed, and the checks of earlier builds |
| [reviews](reviews.md) | The bugs that reading found after all the fault tests had passed |
| [review-of-the-mirror](review-of-the-mirror.md), [of rights](review-of-rights.md), [of the store](review-of-the-store.md), [of the front ends](review-of-the-front-ends.md) | The same for 0.2.0 |
| [review-of-the-gateway](review-of-the-gateway.md), [of slices](review-of-slices.md) | The same for 0.3.0 |
| [review-of-outages](review-of-outages.md) | New cases of each outage, and a reading of our own HTTP/2 server and its scheduler |
| [review-of-right-answers](review-of-right-answers.md) | New cases of each wrong answer that 0.4.0 mends, and what they found |
| [review-of-changed-tests](review-of-changed-tests.md) | Whether the tests that changed for 0.8.0 are as strict, and four that were missing |
| [stock-clients](stock-clients.md) | Measuring real informers, and what tests with real servers found |
| [ordinary-days](ordinary-days.md) | Measuring upgrades, lost machines and long outages, and the baselines of 0.7.0 and of kube-apiserver alone |
| [lost-machines](lost-machines.md) | A second watch at another kube-apiserver carries a kind past a dead, frozen or slow one |
| [keeping-etcd-busy](keeping-etcd-busy.md) | Why the shared copy took three times its limit, and why feeds left their members together |
| [calm-days](calm-days.md) | What the caches cost with no fault, what was removed, and why they still cost more than they save |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The measurements of the first release |
| [figures-of-0.2.0](figures-of-0.2.0.md) | The measurements of the second release |
| [figures-of-0.3.0](figures-of-0.3.0.md) | The simulated fleets of the third release |
| [figures-of-0.4.0](figures-of-0.4.0.md) | The simulated fleets of the fourth release |
| [figures-of-0.5.0](figures-of-0.5.0.md) | All that had been measured by the fifth release, with stock clients and on many machines |
| [last-check-of-0.7.0](last-check-of-0.7.0.md) | The same promises on the seventh release's final code, in every mode |
| [last-check-of-0.8.0](last-check-of-0.8.0.md) | The promises on the eighth release's final code, in every mode and at full size |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the seventh release's fixes cost in time and memory |
| [figures-of-0.6.0](figures-of-0.6.0.md) | Every goal of the sixth release, met or missed, and a comparison with the first version |
| [figures-of-0.8.0](figures-of-0.8.0.md) | Every goal of the eighth release, met, missed or not measured, and every run |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.5.0 and 0.6.0 cost |
| [peer](peer.md) | How kube-apiserver and etcd were tuned for the comparison |
| [missed-goals](missed-goals.md) | The speed goals not met, and what to try next |
| [ultra](ultra.md) | Whether time to fresh stays flat up to 100,000 whole nodes on 24 edges |
| [many-machines](many-machines.md) | What many machines showed, and the limits at a million agents |
