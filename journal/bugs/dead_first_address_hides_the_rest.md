# A name's dead first address hid the others

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The cache never tries the second address, and stays unready. kubectl, with the same kubeconfig, is served. It takes an ordinary fault (the server's name has two addresses, and the first one's machine is gone).

**Cause,** with the lines of e512f444. crates/net/src/dialer.rs:241: tokio tries the addresses one after another, and the first uses up the one CONNECT_TIMEOUT of 3 s. Go divides the time among them.

**The same mistake elsewhere.** By reading, every dial goes this way: --upstream, --members, --full-caches, --endpoints, and a dual-stack name whose IPv6 route drops packets. With --source-address only the first address is tried even if it refuses (:243).

**Fix.** Every dial tries the next address after 250 ms, or at once after a refusal, and keeps the first that answers (`crates/net/src/first_to_answer.rs`).

**Test.** `an_address_that_refuses_or_never_answers_does_not_hide_the_next` there, and the script.

**Cost.** None measured.
