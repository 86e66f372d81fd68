# With only the API, a resume from just before a kind's first change gets 410

Status: open.

**Found by** a model tester. 0.7.0 serves that resume.

**How it showed.** A CRD was created, and its first object came in the very next revision after kube-apiserver's watch cache began. A cache that did not follow the kind yet gave 410 to resumes from the list and from that object. kube-apiserver serves both.

**Cause.** It is the price of [another fix](watch_cache_forgets_half_a_revision.md). `open_replay` in `crates/gateway/src/kinds/reflector/replay.rs` trusts no revision at the very start of kube-apiserver's window, which may hold only part of it.

**Test.** `bugs/scripts/first_change_expires_resume.py`, which is expected to fail.
