# Judging a right with the act

**Result.** Every call that changes keys passes one check, in `crates/etcd/src/rights/`, and the records that allowed it become conditions of the
write itself. This stands. It supersedes what [write-permissions](write-permissions.md) says about the etcd ports.

## The problem

In 0.6.0 each handler called up to three guards, and each guard looked at whatever its server held at that moment. Model testers found about twenty
ways round them, of four kinds: a handler forgot a guard, the server's copy was old or lacked another prefix, the look came a whole commit before
the act, or a client was taken for a cache.

## The rules

| Question | Rule |
| --- | --- |
| Who judges | Every server on the way refuses what needs no state. The one that carries the write out, a member or a cache in front of etcd, judges by the records of all listed prefixes. The first caller's rights travel with the call, and each server can only narrow them |
| When | The write compares the revision of each record under whose prefix it writes, and that no listing is newer. If that fails it has done nothing, and is judged again by fresh records. Only fresh records refuse a list's writer |
| Revoking at the store | A new command names the protected keys and those conditions, and is judged as it is applied |
| Revoking in front of etcd | etcd has no conditional revocation. So only a caller who may write every collection, and secrets, is let through, by records that are read during the call |
| Renewing | Refused only if the lease has keys, and the caller may write none of them. In front of etcd, never for a caller who may write every object, nor [while etcd is slow to list the keys](bugs/long_write_ends_writers_lease.md) |
| Who is a cache | A certificate with the group `tidemark:caches`. A write that claims to be another's without it is refused. kube-apiserver's certificate may keep a cache's own keys, and speaks for nobody |
| Secrets | `secrets/` under `/registry/`, under each listed prefix, and under a cache's own |

## What it costs

- The log has a new command, so its files have format 6 and members have protocol 4. Until every member has been seen with that, a writer
  to whom any collection is closed can revoke no lease.
- In front of etcd such a writer can never revoke one. Go's `Session.Close` then fails, and the lease runs out.
- Each write of a `--writer` certificate carries two more compares, or four if it has its own. In front of etcd, a transaction with compares
  has [less room](bugs/writers_txn_has_half_the_room.md) than `--max-txn-ops`. A renewal there by one to which any object is closed also lists the lease's keys. None of this was timed.
- A cache whose etcd port has TLS reads the listings once a second.
- While a prefix's record cannot be read, only administrators and caches write under it.
- Caches need new certificates.

## What is not judged with the act

- A read has no conditions. So for about a second after a prefix is first recorded, or for as long as it is cut off from the store, a cache
  may not yet know its secrets. The manual has the prefix recorded before any secret is copied there.
- A revocation in front of etcd is judged during its call. A `collections apply` that overlaps that call may not stop it.
- A renewal changes no key, and rules that are out of date can allow one. A writer who puts a key of its own on a lease may renew that lease.

## What it bred

A model tester found six new bugs. One made [renewals costly](bugs/renewals_of_large_lease_fill_etcd.md). Five refused lawful calls:
[locks behind two caches](bugs/chained_cache_refuses_locks.md), revocations after [a new kind](bugs/new_kind_forbids_revocations.md) or
[a new member](bugs/added_member_forbids_revocations.md), [a cache with kubeadm's certificate](bugs/kubeadm_certificate_stops_advance.md), and
[a cut-off cache's first reader](bugs/cut_off_cache_refuses_first_reader.md).

## What lost

| Idea | Why not |
| --- | --- |
| Nest the caller's whole transaction in one with the conditions | Older releases of etcd count only top-level puts against their quota, so a full one would have gone on growing. Only the failure branch is nested |
| Revoke with the old commands: delete the judged keys, and then revoke the lease if it is empty | A crash between the two takes a lock away while its session lives |
| Refuse a renewal for any closed key, as 0.6.0 did | Any writer can attach a key, and so end another's lease |
| Remember who granted each lease | etcd cannot, and neither can the leases of older releases |
| Call every key with `/secrets/` in it a secret | Every range could then hold one, since a namespace may have that name |

All five were rejected by reasoning, and none was run.
