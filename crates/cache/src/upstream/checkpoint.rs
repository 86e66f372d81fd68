//! A copy of the state on local disk, from which a restarted cache catches up by its feed.
//!
//! ```text
//! "TMCHECK1" | identity u64 | revision i64 | blocks: length u32, xxh3 u64, packed payload | 0 u32
//! ```
//!
//! It belongs to the store's history if the identity is the same and the store is not behind it.
//! That holds only for a store whose restores change the identity, so not for etcd.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use rayon::prelude::*;
use tidemark_etcd::block::Entry;
use tidemark_etcd::packed;
use tidemark_history::{HistoryId, Revision};
use xxhash_rust::xxh3::xxh3_64;

use super::refill::{Copy, Part};
use crate::Cache;
use crate::index::{Snapshot, admit_as};

const MAGIC: [u8; 8] = *b"TMCHECK1";
const RECORDS_PER_BLOCK: usize = 256;
const BLOCKS_PER_PART: usize = 16;

pub struct Checkpoint {
    file: File,
    pub identity: HistoryId,
    pub revision: Revision,
}

pub async fn keep_checkpoint(cache: Arc<Cache>, path: PathBuf) {
    loop {
        tokio::time::sleep(cache.settings.checkpoint_interval).await;
        let view = cache.history.view();
        let (identity, state, path) = (view.identity, view.head.clone(), path.clone());
        drop(view);
        let written = tokio::task::spawn_blocking(move || write(&path, identity, &state));
        if let Ok(Err(error)) = written.await {
            tracing::warn!("cannot write a checkpoint: {error}");
        }
    }
}

fn write(path: &Path, identity: HistoryId, state: &Snapshot) -> std::io::Result<()> {
    let temporary = path.with_added_extension(std::process::id().to_string());
    let mut out = BufWriter::new(File::create(&temporary)?);
    out.write_all(
        &[
            MAGIC,
            identity.0.to_le_bytes(),
            state.revision.0.to_le_bytes(),
        ]
        .concat(),
    )?;
    let entries: Vec<_> = state
        .records()
        .iter()
        .map(|it| Entry::from(&**it))
        .collect();
    let mut payload = Vec::new();
    for block in entries.chunks(RECORDS_PER_BLOCK) {
        payload.clear();
        packed::write(block, &mut payload);
        out.write_all(&(payload.len() as u32).to_le_bytes())?;
        out.write_all(&xxh3_64(&payload).to_le_bytes())?;
        out.write_all(&payload)?;
    }
    out.write_all(&[0; 4])?;
    out.flush()?;
    std::fs::rename(temporary, path)
}

fn read_at<const N: usize>(file: &File, offset: u64) -> std::io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

impl Checkpoint {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        ensure!(read_at(&file, 0)? == MAGIC, "it is not a checkpoint");
        Ok(Self {
            identity: HistoryId(u64::from_le_bytes(read_at(&file, 8)?)),
            revision: Revision(i64::from_le_bytes(read_at(&file, 16)?)),
            file,
        })
    }

    /// The copy asks for the feed to be replayed up to `newest`, so that catching up overlaps this.
    pub fn load(&self, cache: &Cache, newest: Revision) -> anyhow::Result<Copy> {
        let (mut blocks, mut offset) = (Vec::new(), 24);
        while let length @ 1.. = u32::from_le_bytes(read_at(&self.file, offset)?) {
            blocks.push((offset + 4, length as usize));
            offset += 12 + u64::from(length);
        }
        let read_part = |blocks: &[(u64, usize)]| {
            let (mut part, mut reader) = (Part::default(), packed::Reader::default());
            let mut bytes = Vec::new();
            for &(offset, length) in blocks {
                bytes.resize(8 + length, 0);
                self.file.read_exact_at(&mut bytes, offset)?;
                let (checksum, payload) = bytes.split_at(8);
                ensure!(checksum == xxh3_64(payload).to_le_bytes(), "it is damaged");
                for record in reader.read(payload, |entry, value| {
                    admit_as(&cache.catalog, entry, value)
                })? {
                    part.postings.push(&cache.catalog, &record);
                    part.records.push(record);
                }
            }
            Ok(Part { newest, ..part })
        };
        let parts = blocks
            .par_chunks(BLOCKS_PER_PART)
            .with_max_len(1)
            .map(read_part);
        parts.collect::<anyhow::Result<_>>().map(Copy)
    }
}
