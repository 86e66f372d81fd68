# The container image could not be built

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The image cannot be built: rustc stops with "couldn't read deploy/limits.toml". It is the first step of the managed install and of the static pod. New since 0.5.0. It takes an operator's documented step (`podman build -f deploy/Containerfile .`).

**Cause,** with the lines of e512f444. crates/tidemark/src/up/mod.rs:83 has `include_str!("../../../../deploy/limits.toml")` (47fc8db4), and .dockerignore lets in only .cargo, Cargo.* and crates.

**Fix.** `.dockerignore` lets `deploy/limits.toml` in.

**Test.** The script, which `.ci/run` runs. It has rustc read every crate in the context. No image was built, for lack of a container engine.

**Cost.** None.

**What failed.** Nothing.
