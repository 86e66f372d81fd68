# The store refused an Event of kube-apiserver's whose name is not UTF-8

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** kube-apiserver 1.34 on the store answers 500 "its key is not UTF-8" to a create that succeeds on etcd. It takes plain use with rare input (an Event whose name is not UTF-8, such as a long non-ASCII `generateName` that kube-apiserver cuts inside a character).

**Cause,** with the lines of e512f444. crates/kube/src/collection.rs:191 makes such a key a flaw, and crates/kube/src/decoded/verdict.rs:115 excuses a built-in kind's `OtherObject` only if its `apiVersion` differs, although the value has its type and uid and fits its key.

**The same mistake elsewhere.** By reading, declared RBAC kinds and CertificateSigningRequests, whose names are as free.

**Fix.** The store takes such a name, of any kind, if the value has its type and uid, and fits its key.

**Test.** `the_store_takes_an_event_whose_name_kube_apiserver_has_cut_inside_a_character`, and `bugs/scripts/store_refuses_event_of_kube_apiserver.py`.

**Cost.** A standalone cache cannot serve that value, as in front of etcd.
