# Open bugs without a script

**None of these has a test yet,** so nothing notices if one gets worse or goes. Many are known only by reading, or from one large run.
The [known issues](../README.md#known-issues) have a line for each. When one gets a script, it moves to [an entry of its own](bugs/README.md).

## Lost data

### A grown cluster restarts from two old disks

- **It takes:** A cluster has two voters, for example while one of three is suspended, and both disks are copied. It grows to five. Both members start from the copies while no other reaches them.
- **What happens:** By a model's reasoning, they serve without the later writes. It has not been run. Delete earlier copies of the disks when a cluster grows, as the manual says.
- **Recorded** in [disks_from_suspension_lose_writes](bugs/disks_from_suspension_lose_writes.md), [recovery](recovery.md#growing-past-what-old-disks-know).
- **Left to try:** Nothing, short of forbidding such growth. The two see exactly what they would have seen after a power cut at the time of the copies, when they had to serve.

### A lone store's clock goes back

- **It takes:** A lone store starts from an older copy of its directory, and its clock was set back, to a time above that copy's revision.
- **What happens:** It can issue lost revisions again, so a compare with one can replace a confirmed write.
- **Recorded** in [lone_store_repeats_first_revision](bugs/lone_store_repeats_first_revision.md).
- **Left to try:** Nothing. Such a start has the same disk, settings and time as an earlier one that was right.

### A lost version passes after a remedy or an import

- **It takes:** An etcd that has reused revisions, and then the documented restore or `tidemark import`.
- **What happens:** By reading, a compare of `create_revision` or `version` can still match a lost key, since the rewrite changes only `mod_revision` for certain. An import refuses only a rollback that a cache has noted, and ends the doubts that follow a restart of all of etcd.
- **Recorded** in [second_restore_lets_lost_version_pass](bugs/second_restore_lets_lost_version_pass.md), [import_lets_lost_version_pass](bugs/import_lets_lost_version_pass.md).
- **Left to try:** Give imported keys new revisions, though the manual promises that they keep theirs.

### An old acceptance at an etcd that no cache knew

- **It takes:** Two etcds of one ancestry that run at the same time, and a cache's one address that moves to the one with an old acceptance.
- **What happens:** If the cache has never heard of that etcd's present run, it takes the acceptance for a later one and ends its alarm.
- **Recorded** in [running_etcd_with_old_acceptance_ends_alarm](bugs/running_etcd_with_old_acceptance_ends_alarm.md).
- **Left to try:** Nothing is recorded.

### Older objects lack Kubernetes' defaults

- **It takes:** On a standalone cache, an object that was put over etcd v3, or stored by 0.8.0 or earlier, without a selectable field that Kubernetes fills in.
- **What happens:** It is selected as it was written, so a deletion by a negated selector takes it, where kube-apiserver keeps it. Declaring the field's `defaults` avoids that.
- **Recorded** in [negated_selector_deletes_new_objects](bugs/negated_selector_deletes_new_objects.md).
- **Left to try:** Built-in defaults, once no older cache can be running.

### A proxy makes a client write twice

- **It takes:** An HTTP/2 proxy that answers the server's ping, and then refuses the stream.
- **What happens:** gRPC's Go library sends the write again. It is applied twice, and could undo a later confirmed write.
- **Recorded** in [proxy_makes_client_write_twice](bugs/proxy_makes_client_write_twice.md).
- **Left to try:** Nothing is known.

## Wrong answers

### A wrong object spreads between caches

- **It takes:** One cache in front of kube-apiserver that holds a wrong form of an object, or a wrong past.
- **What happens:** It hands that to every cache that starts beside it, so a rolling restart never cures it. Nothing compares the forms afterwards. `--peers never` avoids it.
- **Recorded** in [kinds-from-peers](kinds-from-peers.md), [taker_serves_wrong_peer_value](bugs/taker_serves_wrong_peer_value.md).
- **Left to try:** Check the forms later, as the stored bytes are.

### A cache without a witness resumes at another etcd

- **It takes:** An etcd that was emptied or founded anew, and a cache with no witness, such as one behind another.
- **What happens:** By reading, a witness of another etcd stops only its own cache, so this one still resumes watches from the old history.
- **Recorded** in [acceptances](acceptances.md#a-witness-of-another-etcd).
- **Left to try:** Writing the verdict was rejected, since a mistyped `--upstream` would stop another cluster.

### A new record hides stored objects

- **It takes:** A prefix with no record of collections, and a cache with `--collections` or in front of kube-apiserver.
- **What happens:** The cache writes a record, and does not check that each kind's objects lie where it says. If 0.8.0 or an earlier release had retired that prefix, and it was then deleted, it is served again. Clients take the objects for deleted, and a garbage collector then deletes their dependents.
- **Recorded** in [new_prefix_lets_collector_delete](bugs/new_prefix_lets_collector_delete.md), [deleted_prefix_is_served_again](bugs/deleted_prefix_is_served_again.md).
- **Left to try:** Nothing is recorded.

### A cache of 0.7.0 does not hear of a wrong copy

- **It takes:** A cache with a wrong copy, and a running cache of 0.7.0 that does not follow it, or whose inner cache restarts just then.
- **What happens:** By reading, the old cache hears no alarm, and resumes a client that moves to it.
- **Recorded** in [old_chained_cache_resumes_wrong_copy](bugs/old_chained_cache_resumes_wrong_copy.md).
- **Left to try:** Nothing. Upgrade that cache.

### An abandoned Lock call takes effect late

- **It takes:** In front of etcd, a Lock call whose caller gives up, or whose cache dies or loses etcd. The caller then takes the lock by its own transaction, and releases it.
- **What happens:** The first call's join can arrive last, so the released lock is held again.
- **Recorded** in [retry_at_etcd_revives_released_lock](bugs/retry_at_etcd_revives_released_lock.md).
- **Left to try:** Nothing is known. No cache takes part in that retry.

### Two builds select differently

- **It takes:** An upgrade of kube-apiserver that changes what a selector matches. No such upgrade is known.
- **What happens:** Versions that were replaced before the builds are compared are never looked at. So an informer could resume, and keep an object that only the old build selected.
- **Recorded** in [upgrade-exemptions](upgrade-exemptions.md).
- **Left to try:** Watch both builds throughout, and chain digests of their events.

### A deleted CRD sends no deletions

- **It takes:** With only the API, a CRD that is deleted just as its resource is first listed, or after the cache's watch has moved.
- **What happens:** Its watchers may get no deletions.
- **Recorded** in [stalled_revision_skips_rewritten_version](bugs/stalled_revision_skips_rewritten_version.md).
- **Left to try:** Nothing is known.

### A read just below a restore

- **It takes:** A restore of etcd with the bump, and a read at one below the new revision.
- **What happens:** A cache answers with the restored state, at a revision that no history issued. One later attempt to show it was refused.
- **Recorded** in [cache_reads_below_first_revision](bugs/cache_reads_below_first_revision.md).
- **Left to try:** Find out whether it still happens.

### Part of a transaction is shown

- **It takes:** A program that writes several objects to etcd in one transaction.
- **What happens:** A forwarded list or watch can show only some, as kube-apiserver's own do. With only the API, so can a list from memory, if kube-apiserver stalls among them for a second on an idle etcd.
- **Recorded** in [stalled_revision_skips_rewritten_version](bugs/stalled_revision_skips_rewritten_version.md).
- **Left to try:** Nothing is known.

### Objects of two forms during an upgrade

- **It takes:** With only the API, kube-apiservers that differ in release, feature gates or conversion webhook.
- **What happens:** A client that moves between caches holds objects of either form. So may a cache, for services and claims that were written meanwhile.
- **Recorded** in [managed-kubernetes](../docs/managed-kubernetes.md#what-rests-on-kube-apiserver).
- **Left to try:** Nothing is known.

## Security

### A tenant's flag passes for another prefix

- **It takes:** A tenant whose retired prefix was deleted, and a cache with its `--tenant` and another further prefix, whose record 0.7.0 wrote.
- **What happens:** The cache serves that prefix to the tenant's clients.
- **Recorded** in [empty_tenant_serves_others_objects](bugs/empty_tenant_serves_others_objects.md).
- **Left to try:** Nothing. The store is exactly as after a lawful move.

### A copying cache passes pages to a former client

- **It takes:** A client that writes an offer to etcd, loses its access, and within 10 s calls a cache that is itself copying etcd.
- **What happens:** It gets the pages as they come, secrets too, until that copy ends.
- **Recorded** in [former_client_takes_later_secrets](bugs/former_client_takes_later_secrets.md).
- **Left to try:** A write for each call, and winding each page back, were rejected for their cost.

### A balancer ends TLS only at times

- **It takes:** With only the API, a balancer that ends TLS for some connections, or begins to.
- **What happens:** The cache serves through it until a check meets that: 4 s where one connection in three did, and about 1 s after a switch. It can miss a revocation meanwhile.
- **Recorded** in [where-tls-ends](where-tls-ends.md).
- **Left to try:** A check before every dial was rejected without being built.

### A lease is renewed without the right

- **It takes:** In front of etcd, a long write.
- **What happens:** A writer that has just lost the right to a lease can renew it until the write ends. So can its granter when only others' keys are on it, and that proof is a hash of 24 bits in the id.
- **Recorded** in [long_write_ends_lease_from_etcd](bugs/long_write_ends_lease_from_etcd.md), [slow_list_lets_any_writer_renew](bugs/slow_list_lets_any_writer_renew.md).
- **Left to try:** Nothing is known.

### A malformed certificate is accepted

- **It takes:** A trusted CA that signs a malformed certificate.
- **What happens:** It is accepted where Go refuses it, and the fuzzer excuses that.
- **Recorded** in [malformed_certificate_read_in_part](bugs/malformed_certificate_read_in_part.md).
- **Left to try:** A parser of our own.

## Outages and memory

### A long outage at peak

- **It takes:** 20,000 nodes, 3,000 pod writes a second, and all caches away for 30 s.
- **What happens:** The replay needs 97,000 of the 102,400 changes that kube-apiserver keeps. Nodes were fresh after 16 and 32 s, but on nearly the same code after 72 and 84 s, with 85% of the pods' informers relisting.
  When etcd's leader also lost power, nodes took 62 s and controllers 136 s. A replaying cache that is short of processor time also lets its takers go just before it ends, and one replays everything again.
  Two other causes have scripts: [a lost margin](bugs/lost_margin_makes_every_cache_replay.md) and [a slow replay](bugs/slow_replay_is_made_again.md).
- **Recorded** in [where-the-time-goes](where-the-time-goes.md#the-release), [ended-watches](ended-watches.md).
- **Left to try:** A past that outlives the caches, handing it on in stretches, and a sick cache that keeps its takers when it is nearly done.

### kube-apiserver runs out of memory

- **It takes:** 20,000 nodes and 400,000 pods.
- **What happens:** Two kube-apiservers behind the caches ran out of memory at 32 GB, so later runs set `GOMEMLIMIT=30GiB`. The cause is not shown, but a replay makes them copy 25 times the size of the past.
- **Recorded** in [where-the-time-goes](where-the-time-goes.md#the-release).
- **Left to try:** Replay less, as for [a long outage](#a-long-outage-at-peak).

### A machine of the control plane dies

- **It takes:** One machine of three dies, or returns, under 20,000 nodes.
- **What happens:** Nodes are stale for 10 to 22 s. If kube-apiservers name all members of etcd, its writes stall for up to 32 s. With only their own, they once stalled for 16 s, which is not traced.
  A returning kube-apiserver's watch cut its member to 200 writes a second. At any size, custom resources, some services, a resource in its first 8 s, and caches that know only a balancer's address get no second watch, and stall for 13 s or more.
- **Recorded** in [where-the-time-goes](where-the-time-goes.md#a-dead-machine), [lost-machines](lost-machines.md).
- **Left to try:** Know the other kube-apiservers from the start. That was built, and taken back unmeasured.

### A starved etcd stops all reads

- **It takes:** An etcd that is short of processor time, and a cache that catches up after a pause.
- **What happens:** That cache keeps etcd from answering probes. All caches refused reads for 21 s when etcd had a sixth of a core, and once for 100 s on a busy machine.
- **Recorded** in [hopeless_watch_starves_probes](bugs/hopeless_watch_starves_probes.md), [last-check-of-0.8.0](last-check-of-0.8.0.md#the-bugs-scripts).
- **Left to try:** Nothing is known.

### Dials fail in a storm

- **It takes:** A storm of dials, and a program that shares a node's address, or a balancer that does not number dials.
- **What happens:** The program's dial takes 7 to 15 s, so a leader can lose its lease. Or the cache closes it as spare, and a write fails unsent.
  With no numbers, 1,000 real nodes on one core of caches had not resumed after 96 s, which was not run again after the last fix.
- **Recorded** in [dials-under-overload](dials-under-overload.md).
- **Left to try:** Close spare dials in the balancer.

### Some frozen caches keep their clients

- **It takes:** A frozen cache of 0.7.0 with TLS, a full one of 0.8.0, or one that freezes while all three probes await a first answer. Or a cache with one serving thread still alive, or HAProxy 2.8.0, which the manual excludes.
- **What happens:** The balancer does not cut it, so its clients wait for their own pings, about 45 s.
- **Recorded** in [balancer_keeps_cache_with_hung_threads](bugs/balancer_keeps_cache_with_hung_threads.md), [balancer_keeps_frozen_full_cache](bugs/balancer_keeps_frozen_full_cache.md).
- **Left to try:** Nothing is recorded.

### Large revocations are not paced

- **It takes:** One lease with very many keys, or clients that revoke many leases at once.
- **What happens:** The keys are deleted without a pause, and other writes wait.
- **Recorded** in [leases_of_events_stop_the_store](bugs/leases_of_events_stop_the_store.md).
- **Left to try:** Pace the revocations. One lease must end in one revision.

### A second acceptance is needed

- **It takes:** All of etcd restarts between `accept-restore` and the return of a cache that was away.
- **What happens:** That cache raises the alarm again, until a second acceptance.
- **Recorded** in [acceptances](acceptances.md#later-without-a-clock).
- **Left to try:** Nothing. Without a clock, the case cannot be decided.

### Every known member is replaced

- **It takes:** Every member that a cache knows is replaced while it is frozen or cut off.
- **What happens:** It stays unready until it is restarted.
- **Recorded** only here.
- **Left to try:** Nothing is recorded.

### Overloaded edges lose watches

- **It takes:** A relist at an edge that has a slow link, or at edges and caches that are short of processor time.
- **What happens:** The edge begins up to 1,024 copies, and later resets the clients that it moves. Five of six runs lost 42 to 548 watches, and 10,000 real nodes lost 624.
  Overloaded edges had no proof for up to 80 s, and one relist never finished.
- **Recorded** in [slow-link-in-relist](slow-link-in-relist.md), [shedding-in-storms](shedding-in-storms.md).
- **Left to try:** Begin only as many copies as the link ends within seconds.

### A burst of writes is reset

- **It takes:** Over 192 MiB of writes at once on one connection.
- **What happens:** By arithmetic, some streams are reset, and etcd's Go client repeats no write. etcd takes them.
- **Recorded** in [burst_of_puts_is_refused](bugs/burst_of_puts_is_refused.md).
- **Left to try:** Nothing is known. Closing the connection's window would hold up renewals.

### Caches read etcd more than once

- **It takes:** Large objects, no offers yet, or an etcd with users.
- **What happens:** Four caches that start together read 1.7 to 2.1 copies in place of one. An etcd with users sends one for each.
- **Recorded** in [read-once](read-once.md).
- **Left to try:** For an etcd with users, equal names with a signature.

### Memory is not returned

- **It takes:** A minute of writes, or a soak with rude clients.
- **What happens:** A member grew from 346 to 534 MiB, and a cache from 472 to 639, and neither shrank once the history was empty. Caches with 2 MB of data kept 220 to 300 MiB, where they began with 90.
- **Recorded** in [ten-million](ten-million.md), [idle_cache_keeps_its_peak](bugs/idle_cache_keeps_its_peak.md).
- **Left to try:** Move live values out of sparse pages.

## Needless "too old" and dropped watches

### A cache names one member of etcd

- **It takes:** A cache that names one member of etcd, and a restart of both after an election.
- **What happens:** By reading, it takes that for a restart of all of etcd, and notes it, so other caches refuse earlier revisions too. That fits 3,224 answers of 410 in one run.
- **Recorded** in [last-check-of-0.8.0](last-check-of-0.8.0.md#answers-of-410-that-were-only-logged).
- **Left to try:** Show it with a script.

### A cut-over causes relists

- **It takes:** Any step of a cut-over.
- **What happens:** About one informer in 450 relists, since client-go does so if its watch was under a second old. Requests under way fail.
- **Recorded** in [cutting-over](cutting-over.md).
- **Left to try:** Nothing is known.

### Forwarded etcd watches are cancelled

- **It takes:** A member's clean stop. Or, by reading, two caches in a row, and the expiry of one's former certificate.
- **What happens:** The quiet etcd watches that caches pass on end, and their resumes can be cancelled as compacted. At the expiry, Observe streams end too, and some waiters for a lock lose their place.
- **Recorded** in [restart_cancels_quiet_etcd_watch](bugs/restart_cancels_quiet_etcd_watch.md), [renewed_certificate_drops_lock_waiter](bugs/renewed_certificate_drops_lock_waiter.md).
- **Left to try:** Tell the store's own compaction from an operator's.

### Needless 410 with only the API

- **It takes:** With only the API, one of three things: resets that come faster than a list; a move of the cache's watch at the resource's last change, at a kube-apiserver that asks etcd for no progress; or a resume from the start of kube-apiserver's window, 100 changes later.
- **What happens:** Watchers get 410. The second case is known only by reading.
- **Recorded** in [repeated_resets_expire_watchers](bugs/repeated_resets_expire_watchers.md), [lagging_watch_cache_is_never_listed](bugs/lagging_watch_cache_is_never_listed.md), [first_change_expires_resume](bugs/first_change_expires_resume.md).
- **Left to try:** Nothing is known.

### Another etcd has the same revision

- **It takes:** A resource in another etcd, which stands at the same revision as the cache's.
- **What happens:** The resource counts as returned, and its watches get 410 until the cache looks again.
- **Recorded** only here.
- **Left to try:** Nothing is recorded.

## Other faults

### A suspended member cannot move

- **It takes:** A suspended member starts at a new address, or gives another URL as its own than the others have for it.
- **What happens:** By a model's reading, it is taken for removed, since etcd's request for an addition carries no name. Nothing is lost. To move it, use `member replace`.
- **Recorded** only here.
- **Left to try:** A name in the request would let an empty member move. One with data would still need the URL, or [a retired machine could take its replacement's place](bugs/retired_machine_keeps_the_place.md).

### The collector skips objects without a uid

- **It takes:** Dependents that were put over etcd v3 with no uid.
- **What happens:** The garbage collector takes them all for one object. For a model tester it deleted one of three, and nothing wrongly. Write them over HTTP or with `tidemark put`, or put a uid into the value.
- **Recorded** only here.
- **Left to try:** Nothing is known. A derived uid would make old and new caches give different objects at one revision, move objects between shards with no event, and change in an export and import. A refusal would break programs that follow the manual.

### Lock calls share a lease

- **It takes:** In front of etcd, Lock calls that share a lease and a name.
- **What happens:** When one is cancelled, another can fail with "session is expired".
- **Recorded** only here.
- **Left to try:** Nothing is recorded.

### A starting kube-apiserver's refusal is passed on

- **It takes:** A cache with only a certificate, behind a balancer to kube-apiservers that are starting.
- **What happens:** It can pass on a false 401, or an anonymous caller's 403. A caller with no right to `/readyz` may get 429 for a real refusal.
- **Recorded** in [starting_apiserver_forbids_reads](bugs/starting_apiserver_forbids_reads.md).
- **Left to try:** Nothing is known.

## Seen, and not traced

### Leases ended on a starved machine

- **It takes:** A debug build, at a load near 200.
- **What happens:** `slow_follower_ends_many_leases` once lost 430 leases. The script could not then tell its own lateness from the store's. Mended, it passed five times at loads of 74 to 182, and twice gave no verdict.
- **Recorded** in [starved_member_ends_leases](bugs/starved_member_ends_leases.md).
- **Left to try:** Run it under load many times.

### A watch skipped a version

- **It takes:** With only the API, a load near 150.
- **What happens:** `moved_watch_skips_rewritten_version` showed its fault once after the fix, and no log was kept. The script is suspected. It has since passed four times at such a load.
- **Recorded** in [moved_watch_skips_rewritten_version](bugs/moved_watch_skips_rewritten_version.md).
- **Left to try:** Repeat it under load, and keep the logs.

### Informers differed from the record

- **It takes:** Faults under 20,000 nodes.
- **What happens:** With an earlier release, one informer of 300,000 still lacked a write after 90 s, which four later runs did not show.
  Beside a sick member of etcd, about 150 nodes and the controllers held writes that the test's ledger lacked. Only six were looked up, and the run ended before its check.
- **Recorded** in [kubernetes-at-full-size](kubernetes-at-full-size.md#the-earlier-runs), [where-the-time-goes](where-the-time-goes.md#a-machines-return).
- **Left to try:** Repeat both through the check.

### Clients stayed stale for minutes

- **It takes:** Storms, or a machine's death or return, under 20,000 nodes.
- **What happens:** After a machine's return, one node and all four controllers were not fresh after three minutes. On builds before 0.8.0, two controllers were not in two storms, and 1,827 nodes in another.
  Two nodes never counted as told of their cache's death, for which the benchmark is suspected. In front of etcd, a controller had no list of 2 GB after two minutes, perhaps because of [its later pages](bugs/late_page_copies_rest_of_list.md).
- **Recorded** in [where-the-time-goes](where-the-time-goes.md#a-machines-return), [last-check-of-0.8.0](last-check-of-0.8.0.md#what-failed).
- **Left to try:** Repeat them with a record of single informers and pages.

### Overloaded caches stood still

- **It takes:** Overload. Each was seen once.
- **What happens:** With only the API, a cache served no list from memory for 56 s after a reset. A cache of 0.7.0 in front of etcd stayed unready for 40 s.
  A starved edge of an earlier release reached 5.5 GB on 40 MB of data.
- **Recorded** in [last-check-of-0.8.0](last-check-of-0.8.0.md#the-bugs-scripts), [last-check-of-0.7.0](last-check-of-0.7.0.md), [edges-in-trouble](edges-in-trouble.md).
- **Left to try:** Repeat them, and keep the logs.

### Informers relisted for no known reason

- **It takes:** Storms, a dead machine, or an upgrade of kube-apiserver, mostly at full size.
- **What happens:** In single storms, 1.1 to 3.9% of the informers relisted although no cache logged a 410. In an upgrade, 5.3% of those of pods did, perhaps because of [a slow comparison](bugs/slow_comparison_makes_informers_relist.md).
  With only the API, one run had 12,696 answers of 410. With earlier releases, edges gave three recent resumes 410 after a member had fetched a snapshot, and 6 to 11 of 20 controllers relisted after a restart with 10 GB of data.
- **Recorded** in [ended-watches](ended-watches.md), [where-the-time-goes](where-the-time-goes.md#an-upgrade-of-kube-apiserver), [last-check-of-0.8.0](last-check-of-0.8.0.md#answers-of-410-that-were-only-logged), [last-check-of-0.7.0](last-check-of-0.7.0.md), [missed-goals](missed-goals.md).
- **Left to try:** Judge the age of each 410 in every fleet.
