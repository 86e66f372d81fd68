# A hopeless resume waits for its 410 until its cache has taken a peer's whole past

Status: open.

**Found by** a tester of [replays](../replaying-side-by-side.md).

**How it shows.** One cache is fetching the replaced versions of a past that can be had. A client from far before kube-apiserver's memory resumes at another. It gets its 410 only once those fetches have ended:
after 4 to 9 s in the script, and up to 33 s under load. No answer is wrong.

**Cause.** A cache asks its peers before kube-apiserver, and takes whatever they have so far, piece by piece (`Sources::ask` in `crates/cache/src/gateway/shown/past.rs`). A peer that has found that past lost now says so, but this one has not looked.

**Why it is open.** The peer could refuse whenever its past ends far above the wanted revision. But where kube-apiserver still has the rest, each taker would then replay it for itself, which costs far more than this delay.

**Test.** `bugs/scripts/hopeless_resume_waits_for_peers_past.py`.
