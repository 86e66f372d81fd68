# Renewals wait behind comparison

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** While the cache compares, answers to renewals wait behind its pages. `etcdctl lease keep-alive` gives up a lease of 2 s, and its key is deleted. The slowest answer took 2.9 s at 8 Mbit/s, 1.6 s at 16 and 0.3 s at 100. At etcd itself, over the same link, it took 0.15 s at most. The comparison lasts under 7 s, so this is not `long_comparison_ends_go_clients_leases`. It takes other (a link of 10 Mbit/s or less between cache and etcd), and a restart of etcd.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/members/trust.rs:266 gives renewals the connection that carries the pages (continuity.rs:133), four of 2 MiB at once.

**Fix.** Before a comparison begins, the cache opens a second connection to that server. Renewals try both, since a balancer may lead the second elsewhere.

**Test.** `etcd_api::renewals::any_writer_renews_while_the_pages_of_a_comparison_block_their_connection`. The script is `bugs/scripts/renewals_wait_behind_comparison.py`.

**Cost.** One more connection and round trip for each comparison.
