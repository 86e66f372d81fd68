//! Notes in the store that a resource is served from elsewhere, and when that has ended.
//!
//! A client's revision does not say whose objects it holds, and the cache that it resumes at may never
//! have seen the resource in another etcd or at an aggregated server. Most resources never get a note.

use anyhow::Context;
use tidemark_history::Revision;
use tidemark_mirror::Mirror;
use tidemark_proto::etcdserverpb::PutRequest;
use tidemark_proto::mvccpb::KeyValue;

use super::own_keys::{put_if_written_at, read};

const ELSEWHERE: &str = "elsewhere";
const HERE: &str = "here";

pub async fn note_elsewhere(mirror: &Mirror, key: &str) -> anyhow::Result<()> {
    let is_noted = |note: &KeyValue| note.value == ELSEWHERE;
    write_unless(mirror, key, ELSEWHERE, is_noted)
        .await
        .map(drop)
}

/// The revision at which a cache first found the resource to be back, or zero.
pub async fn stored_here_since(mirror: &Mirror, key: &str) -> anyhow::Result<i64> {
    let is_here = |note: &KeyValue| note.mod_revision == 0 || note.value == HERE;
    write_unless(mirror, key, HERE, is_here).await
}

/// Returns the revision of the note's last write.
async fn write_unless(
    mirror: &Mirror,
    key: &str,
    value: &'static str,
    is_right: impl Fn(&KeyValue) -> bool,
) -> anyhow::Result<i64> {
    loop {
        let note = read(mirror, key)
            .await
            .context("the store does not answer")?;
        if is_right(&note) {
            return Ok(note.mod_revision);
        }
        let put = PutRequest {
            key: key.to_owned().into(),
            value: value.into(),
            ..PutRequest::default()
        };
        let unchanged = [(put.key.clone(), Revision(note.mod_revision))];
        put_if_written_at(mirror, unchanged, put).await?;
    }
}
