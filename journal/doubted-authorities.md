# Doubted authorities are tried

**Result.** If a name does not show which key kube-apiserver trusts, the cache shows it a certificate from that key and goes by the answer. That closed the last known way
in, and replaced six fixes that had guessed. It stands, and corrects [who-gets-in](who-gets-in.md), which says that kube-apiserver cannot be asked.

## The problem

The cache is a front proxy, so kube-apiserver believes whomever it believes. The list that kube-apiserver publishes keeps a dropped authority until it expires, and a handshake gives only names.
All of kubeadm's authorities are called `kubernetes`, so after a rotation neither shows which key is left. 0.5.0 counted the names in each process's handshakes, took the key with the later date for the successor, and remembered
what had left `--ca`. [Four runs](bugs/ca_keeps_other_key_than_apiserver.md) looked to it exactly like harmless ones, and let a dropped authority's administrator read secrets.

## Options

| Option | Outcome |
| --- | --- |
| Refuse whenever more keys are published than named | Every finished rotation stops all caches until someone deletes the config map |
| Demand kube-apiserver's own file as `--ca` | It cannot be enforced across machines or containers |
| Relay such a client's connection | Exact, but nobody is served from memory after a rotation |
| Count names, and try a key only once the count falls | Adding a key would need no probe. But the count needs a memory of each process behind a balancer, which had two bugs of its own. Not built |
| **Try every key whose name is published twice** | One rule. It costs a handshake at each kube-apiserver for each such key in `--ca`, every 2 s |

## The rule

A key is *doubted* if its name is published for another key, or for front proxies. It counts while every kube-apiserver that answers takes its *probe* for a user. A refused probe counts against any key, doubted or not.
With no verdict, its clients get 429.

- A probe has no groups and no rights. It is named after the key, so the old key's outlasts a rotation by up to a year.
- The question is a get that must be refused: 401 is a no, and a 403 that names a user is a yes. A SelfSubjectReview is only the fallback, because an admission webhook that is down can fail it.
- The front proxy's certificate, with no user in the headers, is the probe of its own authority. So a cluster with one authority for everything needs no file.
- A chain that two published keys vouch for proves nothing about either, and is not used.
- `/readyz` fails only if a name has an untried key and none that counts. Failing it for every untried key would stop all caches at the first step of a rotation. Never failing it would let an upgrade from 0.5.0 replace every cache before anyone noticed.
- The timer issues the probe with a command of its own, because [`--serving-like` must fail](bugs/timer_signs_with_untrusted_authority.md) in that first step.

## Trust lapses

A verdict used to stand until another replaced it, and five bugs each found a way to stop the replacing. Now the cache reads the list, makes a handshake and shows its probes every 5 s, whether
kube-apiserver is ready or not. Once the oldest answer on which somebody is trusted is 20 s old, callers with certificates get 429. The cache's own metrics and status still go by the last answers.

A busy kube-apiserver must not cause that. A handshake passes no flow control, and a probe that gets no answer asks for `/livez`, which is exempt. That can renew an acceptance or show a refusal.

## What is left

A dropped key counts until the next reading. If it has no probe and was replaced by a namesake, it counts until kube-apiserver has published that.
Behind a balancer, a key that only some processes trust gets the answer of whichever was asked last, as its clients would there.
