//! This test lowers the limit on open files, so it has a process to itself.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_net::Security;

#[test]
fn a_process_can_open_ports_for_as_long_as_it_has_descriptors() {
    let limit = Rlimit {
        current: Some(1024),
        ..getrlimit(Resource::Nofile)
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let bind = || Security::default().bind("127.0.0.1:0");
    let ports = Vec::from_iter(std::iter::from_fn(|| bind().ok()));
    // Each port takes eight descriptors.
    assert!(ports.len() > 120, "only {} ports", ports.len());
    let refusal = format!("{:#}", bind().err().unwrap());
    assert!(refusal.contains("Too many open files"), "{refusal}");
}
