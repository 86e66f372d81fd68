# Refused renewal ends unrelated leases

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** Five programs with etcd's Go client each have one task on a lease, and ten keys outside any collection on leases of 4 s. After the step, 15 to 25 of those 50 keys are lost. No process or link has a fault. With leases of 5 s it was 18 of 50. It takes an operator's documented step (`collections apply` names `writers`, and leaves out a program that has an object there on a lease).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:209 fails one renewal, and line 158 (`answer?`) then ends the whole stream, with the answers of all renewals behind it. Go's client has one stream for all its leases. It opens it again every 500 ms, sends the refused renewal again, and gives up each lease that had no answer for its TTL. It is not `writers_check_ends_leases_in_comparison`, which takes etcd and a comparison.

**The same mistake elsewhere.** By reading, the refusal for a secret (crates/store/src/service.rs:287). With `foreign_key_ends_guarded_lease`, one put by another writer then harms all of a program's short leases.

**Fix.** A renewal that the caller may not make is answered with a TTL of 0, so the client gives up that lease alone. The stream ends with `PermissionDenied` only after the client has closed its side.

**Test.** `etcd_api::renewals::a_refused_renewal_costs_no_other_lease_of_its_stream`. The script is `bugs/scripts/refused_renewal_ends_unrelated_leases.py`.

**Cost.** A client that keeps its stream open cannot tell the refusal from the end of the lease.
