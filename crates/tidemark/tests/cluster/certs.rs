//! `tidemark certs` issues what it was asked for, or says why not.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustls::CertificateError;
use rustls::client::verify_server_name;
use rustls::pki_types::UnixTime;
use rustls::server::ParsedCertificate;
use tidemark_net::pki::Subject;
use tidemark_net::{Chain, PemFile};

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
async fn a_grant_of_secrets_to_nobody_is_refused() {
    let pki = authority().await;
    let command = certs(pki.path(), &["--node=a", "--secrets"]);
    let error = Output::of(command).await.failure();
    assert!(error.contains("would grant nothing"), "{error}");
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

#[tokio::test]
async fn a_certificate_is_replaced_only_by_its_renewal_unless_that_is_asked_for() {
    let pki = authority().await;
    let run = async |flags: &[&str]| Output::of(certs(pki.path(), flags)).await;
    let files = || ["a.crt", "a.key"].map(|name| fs::read(pki.path().join(name)).unwrap());
    run(&["--cache=a=10.0.0.1,a.example"]).await.success();

    let before = files();
    for other in [
        "--reader=a",
        "--store=a=10.0.0.1,a.example",
        "--cache=a=10.0.0.1",
        "--cache=a=a.example",
    ] {
        let error = run(&["--admin=first", other]).await.failure();
        assert!(
            error.contains("a.crt") && error.contains("--overwrite"),
            "{error}"
        );
        assert!(files() == before && !pki.path().join("first.crt").exists());
    }
    for renewal in [
        "--cache=a=a.example,10.0.0.1",
        "--cache=a=10.0.0.1,A.example,::1",
        "--cache=a=0::1,10.0.0.1,a.example",
    ] {
        let before = files();
        let output = run(&[renewal]).await;
        assert!(output.stderr.contains("renewed"), "{output:?}");
        output.success();
        assert!(files() != before);
    }
    let output = run(&["--reader=a", "--overwrite"]).await;
    assert!(output.stderr.contains("overwrote"), "{output:?}");
    output.success();
}

#[tokio::test]
async fn a_file_that_is_no_earlier_certificate_of_that_name_is_kept() {
    let pki = authority().await;
    Output::of(certs(pki.path(), &["--node=a"])).await.success();
    for file in ["b.key", "c.crt"] {
        fs::write(pki.path().join(file), "precious").unwrap();
    }
    for (name, file) in [("node-a", "node-a.crt"), ("b", "b.key"), ("c", "c.crt")] {
        let before = fs::read(pki.path().join(file)).unwrap();
        let output = Output::of(certs(pki.path(), &["--monitor", name])).await;
        assert!(output.failure().contains(file));
        assert!(fs::read(pki.path().join(file)).unwrap() == before);
    }
}

#[tokio::test]
async fn a_serving_certificate_follows_the_hosts_of_its_model_and_is_no_clients() {
    let (pki, other) = (authority().await, authority().await);
    let read = |name| PemFile::read(&pki.path().join(name)).unwrap();
    for (hosts, has_name) in [("kubernetes,10.0.0.1", true), ("10.0.0.1", false)] {
        let model = ["--overwrite", &format!("--cache=apiserver={hosts}")];
        Output::of(certs(pki.path(), &model)).await.success();
        let serving = certs(pki.path(), &["--serving-like=apiserver.crt"]);
        Output::of(serving).await.success();

        let issued = read("tidemark-serving.crt").certificates().unwrap();
        let parsed = ParsedCertificate::try_from(&issued[0]).unwrap();
        let serves = |host: &str| verify_server_name(&parsed, &host.try_into().unwrap()).is_ok();
        assert_eq!((serves("10.0.0.1"), serves("kubernetes")), (true, has_name));
        let authorities = read("ca.crt").authorities().unwrap();
        let verdict = authorities.vouch_for(&Chain::new(&issued).unwrap(), UnixTime::now());
        assert_eq!(verdict, Err(CertificateError::InvalidPurpose));
    }

    // It makes no authority, which no client would trust.
    let (model, empty) = (pki.path().join("apiserver.crt"), other.path().join("empty"));
    let flags = ["--serving-like", model.to_str().unwrap()];
    let error = Output::of(certs(&empty, &flags)).await.failure();
    assert!(error.contains("ca.crt") && !empty.exists(), "{error}");
}

#[tokio::test]
async fn each_key_has_a_probe_of_its_own_which_outlasts_a_rotation() {
    let (pki, next) = (authority().await, authority().await);
    let authorities = |dir: &Path| PemFile::read(&dir.join("ca.crt")).unwrap().authorities();
    let both = [pki.path(), next.path()].map(|dir| authorities(dir).unwrap());
    let old_probe = Subject::probe(pki.path()).unwrap();
    for flag in [
        "--cache=apiserver=a.example",
        "--serving-like=apiserver.crt",
    ] {
        Output::of(certs(pki.path(), &[flag])).await.success();
    }
    for name in ["ca.crt", "ca.key"] {
        fs::copy(next.path().join(name), pki.path().join(name)).unwrap();
    }
    Output::of(certs(pki.path(), &["--probe"])).await.success();

    let probes = [old_probe, Subject::probe(pki.path()).unwrap()];
    for (probe, authority) in probes.iter().zip(both) {
        let [file, _] = probe.files(pki.path()).unwrap();
        let issued = PemFile::read(&file).unwrap().certificates().unwrap();
        let verdict = authority.vouch_for(&Chain::new(&issued).unwrap(), UnixTime::now());
        assert_eq!(verdict, Ok(()));
        let subject = tidemark_net::Subject::of(&issued[0]).unwrap();
        assert!(subject.organizations.is_empty());
    }
}

#[tokio::test]
async fn a_call_waits_for_another_that_is_making_the_authority() {
    let (pki, other) = (tempfile::tempdir().unwrap(), authority().await);
    let lock = fs::File::open(pki.path()).unwrap();
    lock.lock().unwrap();
    let mut call = Process::unread(certs(pki.path(), &["--reader=a"]));
    let pid = format!(" {} ", call.pid());
    until("the call to wait for the lock", async || {
        assert!(call.exit_status().is_none(), "it has not waited");
        fs::read_to_string("/proc/locks").unwrap().contains(&pid)
    })
    .await;
    for name in ["ca.crt", "ca.key"] {
        fs::copy(other.path().join(name), pki.path().join(name)).unwrap();
    }
    lock.unlock().unwrap();
    assert!(call.exited().await.success());
    let key = |pki: &Path| fs::read(pki.join("ca.key")).unwrap();
    assert!(key(pki.path()) == key(other.path()));
}

#[tokio::test]
async fn nothing_is_renewed_under_another_authority() {
    let (pki, other) = (authority().await, authority().await);
    let issue = |flag| Output::of(certs(pki.path(), &[flag]));
    issue("--reader=a").await.success();
    let read = || fs::read(pki.path().join("a.crt")).unwrap();
    let before = read();
    for name in ["ca.crt", "ca.key"] {
        fs::remove_file(pki.path().join(name)).unwrap();
    }
    for flag in ["--reader=a", "--reader=b"] {
        assert!(issue(flag).await.failure().contains("is missing"));
    }
    for name in ["ca.crt", "ca.key"] {
        fs::copy(other.path().join(name), pki.path().join(name)).unwrap();
    }
    let error = issue("--reader=a").await.failure();
    assert!(error.contains("is not from an authority"), "{error}");
    assert!(read() == before);
}

#[tokio::test]
async fn a_serving_certificate_is_not_signed_by_another_authority_of_the_same_name() {
    let (old, new) = (authority().await, authority().await);
    Output::of(certs(old.path(), &["--store=s=a.example"]))
        .await
        .success();
    let flag = format!("--serving-like={}", old.path().join("s.crt").display());
    let error = Output::of(certs(new.path(), &[&flag])).await.failure();
    assert!(error.contains("is not from the authority"), "{error}");
}

#[tokio::test]
async fn a_renewal_that_cannot_write_its_certificate_keeps_the_working_key() {
    let pki = authority().await;
    let issue = || Output::of(certs(pki.path(), &["--reader=a"]));
    issue().await.success();
    let key = || fs::read(pki.path().join("a.key")).unwrap();
    let before = key();
    fs::create_dir(pki.path().join("a.crt.new")).unwrap();
    issue().await.failure();
    assert!(key() == before);
}

const SERVER: &str = "--server=https://127.0.0.1:1";

#[tokio::test]
async fn a_kubeconfig_is_replaced_only_to_renew_it() {
    let pki = authority().await;
    let (file, foreign) = (pki.path().join("a.kubeconfig"), "client-key-data: a2V5");
    fs::write(&file, foreign).unwrap();
    let issue = || Output::of(certs(pki.path(), &["--admin=a", SERVER]));
    assert!(issue().await.failure().contains("a.kubeconfig"));
    assert_eq!(fs::read_to_string(&file).unwrap(), foreign);
    fs::remove_file(file).unwrap();
    issue().await.success();
    issue().await.success();
}

#[tokio::test]
async fn a_kubeconfig_keeps_a_tenants_path() {
    let pki = authority().await;
    let flags = ["--admin=a", "--server=https://127.0.0.1:1/tenants/blue/"];
    Output::of(certs(pki.path(), &flags)).await.success();
    let file = fs::read_to_string(pki.path().join("a.kubeconfig")).unwrap();
    assert!(file.contains(r#""https://127.0.0.1:1/tenants/blue""#));
}

#[tokio::test]
async fn the_name_of_a_kubeconfig_has_no_colon() {
    let pki = authority().await;
    let issue = |names| Output::of(certs(pki.path(), &[names, SERVER]));
    issue("--reader=logs:a,logs-a").await.failure();
    issue("--reader=logs:a").await.success();
    assert!(pki.path().join("logs-a.kubeconfig").exists());
    issue("--reader=logs-a").await.failure();
}
