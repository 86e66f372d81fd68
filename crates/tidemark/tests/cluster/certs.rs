//! `tidemark certs` issues what it was asked for, or says why not.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::*;

fn certs(directory: &Path, flags: &[&str]) -> Command {
    let mut command = Process::command(["certs", "--dir"]);
    command.arg(directory).args(flags);
    command
}

async fn authority() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    Output::of(certs(directory.path(), &[])).await.success();
    directory
}

#[tokio::test]
async fn every_certificate_is_issued_though_nobody_reads_the_output() {
    let pki = authority().await;
    let command = certs(pki.path(), &["--reader=a,b"]);
    assert!(Process::unread(command).exited().await.success());
    assert!(pki.path().join("b.crt").exists());
}

#[tokio::test]
async fn two_names_for_one_file_are_refused() {
    let pki = authority().await;
    let command = certs(pki.path(), &["--admin=node-a", "--node=a"]);
    let error = Output::of(command).await.failure();
    assert!(error.contains("node-a is named twice"), "{error}");
}

#[tokio::test]
async fn the_key_of_an_authority_is_never_replaced() {
    let pki = authority().await;
    let key = || fs::read(pki.path().join("ca.key")).unwrap();
    let before = key();
    fs::remove_file(pki.path().join("ca.crt")).unwrap();
    let output = Output::of(certs(pki.path(), &["--reader=a"])).await;
    assert!(key() == before);
    assert!(output.failure().contains("ca.crt"));
}

#[tokio::test]
async fn nothing_is_signed_with_the_key_of_another_authority() {
    let (old, new) = (authority().await, authority().await);
    let bundle = [&old, &new].map(|pki| fs::read(pki.path().join("ca.crt")).unwrap());
    for pki in [&old, &new] {
        fs::write(pki.path().join("ca.crt"), bundle.concat()).unwrap();
    }
    let issue = |pki: &Path| Output::of(certs(pki, &["--reader=a"]));
    issue(old.path()).await.success();
    let error = issue(new.path()).await.failure();
    assert!(error.contains("is not the key of"), "{error}");
}
