//! What a member has served from a wrong state does not outlast that member.

use std::fs;

use super::*;

/// Changes a value in the log under a valid checksum, as bad memory would before it is written.
fn falsify(member: &Node) {
    let path = member.data_dir.join("log-00000000000000000000");
    let (mut log, mut offset) = (fs::read(&path).unwrap(), 24);
    loop {
        let (header, rest) = log[offset..].split_at_mut(24);
        let length = u32::from_le_bytes(header[16..20].try_into().unwrap()) as usize;
        let payload = &mut rest[..length];
        if let Some(at) = payload.windows(5).position(|it| it == b"right") {
            payload[at..at + 5].copy_from_slice(b"wrong");
            let covered = [&(offset as u64).to_le_bytes(), &header[8..16], payload].concat();
            header[20..].copy_from_slice(&crc32fast::hash(&covered).to_le_bytes());
            return fs::write(path, log).unwrap();
        }
        offset += 24 + length;
    }
}

#[tokio::test]
async fn an_outvoted_member_makes_every_cache_and_watcher_start_again() {
    let cluster = Cluster::start(3, 1).await;
    let (odd, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let revision = odd.etcd().put("/registry/a", "right").await;
    let mut watch = cluster.stores[1].etcd().watch("/", revision + 1).await;
    odd.stop().await;
    falsify(odd);
    odd.start();
    odd.exited().await;
    assert!(odd.log().contains("has diverged"), "{}", odd.log());

    let skipped_to = watch.next().await.compact_revision;
    assert!(skipped_to > revision + 1);
    cache.reached(skipped_to).await;
    cache.ready().await;
    too_old(&cache.etcd(), revision + 1).await;
    assert_eq!(cache.etcd().get("/registry/a").await.unwrap(), "right");
    let mut reports = 0.0;
    for member in &cluster.stores[1..] {
        reports += member.metric("tidemark_store_wrong_states_total").await;
    }
    assert!(reports >= 1.0);
}
