//! Generates the peer protocol and the records on disk.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = protox::compile(["peer.proto", "storage.proto"], ["proto"])?;
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .boxed(".tidemark.consensus.v1.Frame.body.report")
        .compile_fds(files)?;
    Ok(())
}
