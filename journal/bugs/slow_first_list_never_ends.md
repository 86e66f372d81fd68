# Slow first list never ends

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** The cache lists the kind for ever. Lists wait 10 s and are forwarded, and watches get 429, while `/readyz` passes. In 450 s, 21 of 22 watches got 429, and 184 MiB were sent for a kind of 32 MiB. One watch was forwarded between two runs, after about 210 s. It takes other (with only the API, a kind whose list needs over 70 s, as 2 GB do at 25 MB/s; the script uses a thin link).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/upstream.rs:25 and :42 give all pages together 70 s, and each attempt starts over. By reading, kinds/supplier.rs:43 does the same at 120 s.

**Fix.** Each page has 70 s, in place of the whole list. Watches still get 429 until the list is complete.

**Cost.** None, since [the watch opens before the list](slow_list_of_changing_kind_never_ends.md).

**Test.** Only `bugs/scripts/slow_first_list_never_ends.py`, since the case takes over 70 s.
