//! `tidemark backup` destroys nothing unless it is told to.

use std::ops::ControlFlow;

use bytes::Bytes;
use futures::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use rustix::process::Signal;

use super::*;

#[tokio::test]
async fn a_backup_replaces_a_file_only_when_that_is_asked_for() {
    let cluster = stores(1, &[]).await;
    let path = cluster.path().join("monday.backup");
    let (file, read) = (path.to_str().unwrap(), || std::fs::read(&path).unwrap());
    cluster.cli(&["backup", file]).await.success();
    let first = read();
    cluster.stores[0].etcd().put("/later", "1").await;

    let error = cluster.cli(&["backup", file]).await.failure();
    assert!(
        error.contains(file) && error.contains("--overwrite"),
        "{error}"
    );
    assert!(read() == first);
    cluster
        .cli(&["backup", file, "--overwrite"])
        .await
        .success();
    assert!(read() != first);
}

#[tokio::test]
async fn a_backup_follows_a_link_and_replaces_only_a_regular_file() {
    let cluster = stores(1, &[]).await;
    let overwrite_by_link = async |target: &str| {
        let link = cluster.path().join(format!("link-to-{target}"));
        std::os::unix::fs::symlink(target, &link).unwrap();
        let output = (cluster.cli(&["backup", link.to_str().unwrap(), "--overwrite"])).await;
        assert!(link.is_symlink(), "the link to {target} was replaced");
        output
    };
    let file = cluster.path().join("file");
    std::fs::write(&file, "").unwrap();
    overwrite_by_link("file").await.success();
    assert!(file.metadata().unwrap().len() > 0);

    let _socket = std::os::unix::net::UnixListener::bind(cluster.path().join("socket")).unwrap();
    for target in ["socket", "nothing"] {
        let error = overwrite_by_link(target).await.failure();
        assert!(error.contains("not a regular file"), "{error}");
    }
}

#[tokio::test]
async fn a_backup_takes_a_large_damaged_value_with_the_one_that_it_replaced() {
    let mut large = pod("a", "n1");
    large["padding"] = noise(2_900_000).replace('\\', "/").into();
    let junk = Vec::from_iter((0..3 << 20).map(|_| rand::random::<u8>()));
    let cluster = start_with_noted_value(&pod_key("a"), &junk, &large.to_string()).await;
    new_history::back_up(&cluster).await;
}

#[tokio::test]
async fn a_backup_that_is_stopped_leaves_no_file() {
    let cluster = stores(1, &[]).await;
    let url = go_between(&cluster, |request| {
        if !request.uri().path().ends_with("/Snapshot") {
            return ControlFlow::Continue(request);
        }
        let silence = stream::pending::<Result<Frame<Bytes>, tonic::Status>>();
        let response = http::Response::new(tonic::body::Body::new(StreamBody::new(silence)));
        ControlFlow::Break(Box::pin(async { response }))
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let files = || std::fs::read_dir(folder.path()).unwrap().count();
    let start = async |launcher: &[&str]| {
        let mut command = Process::command_under(launcher, ["backup", "--endpoints", &url]);
        command.arg(folder.path().join("daily"));
        let backup = Process::unread(command);
        until("the download to begin", async || files() == 1).await;
        backup
    };
    for signal in [Signal::TERM, Signal::HUP] {
        let mut backup = start(&["env", "--default-signal=HUP"]).await;
        backup.signal(signal);
        assert!(!backup.exited().await.success());
        assert_eq!(files(), 0);
    }

    // Under `nohup`, the signal stays ignored.
    let backup = start(&["nohup"]).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", backup.pid())).unwrap();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    assert_eq!(
        u64::from_str_radix(ignored.unwrap().trim(), 16).unwrap() & 1,
        1
    );
}
