//! Generates messages, clients and servers. `protox` parses the declarations, so the build needs
//! no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = protox::compile(
        [
            "auth.proto",
            "etcd.proto",
            "election.proto",
            "health.proto",
            "lock.proto",
            "peers.proto",
            "probe.proto",
            "sharing.proto",
            "slices.proto",
            "tidemark.proto",
        ],
        ["proto"],
    )?;
    tonic_prost_build::configure()
        .bytes(".")
        .build_transport(false)
        .compile_fds(files)?;
    Ok(())
}
