# `tidemark top` told a monitor a secret's name and contents

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** `tidemark top` prints the store's whole refusal to a monitor, who may read no object: the secret's namespace and name, and the piece of its value that the message quotes. It takes plain use (a writer's bad put through a cache's etcd port).

**Cause,** with the lines of e512f444. crates/clients/src/meter.rs:210-217 keeps the message of every gRPC refusal, although its comment drops HTTP's because they name objects. The text is from crates/store/src/values/decision.rs:31.

**Fix.** Of a gRPC refusal only the code is kept, except for a limit's, as was already so over HTTP.

**Test.** `a_monitor_is_not_told_what_a_refusal_quotes`.

**Cost.** `top` says less about why a call of the etcd API failed.

**What failed.** Nothing.
