//! The backup file: the live keys and leases at one revision.
//!
//! ```text
//! magic and format version | (length u32, chunk)* | zeros | SHA-256 of all before it
//! ```
//!
//! There are at least four zeros, and enough to reach a multiple of 512 bytes: by that length
//! `etcdctl snapshot save` recognises a complete download.

use std::io::{self, BufReader, Read, Seek};
use std::iter;

use anyhow::ensure;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use sha2::{Digest, Sha256};
use tidemark_consensus::MAX_CHUNK_BYTES;
use tidemark_mvcc::{Machine, State};
use tonic::Status;

const MAGIC: &[u8; 16] = b"tidemark backup1";
const PADDED_TO: usize = 512;
const DIGEST_BYTES: u64 = 32;

/// Each piece takes about a millisecond to make, and is made only when the reader wants it.
pub(crate) fn stream(state: State) -> BoxStream<'static, Result<Bytes, Status>> {
    let after_other_tasks = async |piece| {
        tokio::task::yield_now().await;
        Ok(piece)
    };
    stream::iter(pieces(state)).then(after_other_tasks).boxed()
}

/// The backup of `state`.
pub fn pieces(state: State) -> impl Iterator<Item = Bytes> + Send {
    let frames = state
        .chunks_of_head()
        .map(|chunk| [&(chunk.len() as u32).to_le_bytes()[..], &chunk].concat());
    let mut body = iter::once(MAGIC.to_vec()).chain(frames);
    let (mut digest, mut length) = (Some(Sha256::new()), 0);
    iter::from_fn(move || {
        let mut running = digest.take()?;
        let Some(piece) = body.next() else {
            let mut end = vec![0; (length + 4_usize).next_multiple_of(PADDED_TO) - length];
            running.update(&end);
            end.extend(running.finalize());
            return Some(end.into());
        };
        running.update(&piece);
        length += piece.len();
        digest = Some(running);
        Some(piece.into())
    })
}

/// The state that a backup holds, if it passes [`verify`].
pub fn read(file: impl Read + Seek) -> anyhow::Result<Machine> {
    let (mut file, mut machine) = (verify(file)?, Machine::default());
    machine.restore(iter::from_fn(|| next_chunk(&mut file).transpose()))?;
    Ok(machine)
}

/// Checks a whole backup against its checksum, and leaves the file at its first chunk.
pub fn verify<F: Read + Seek>(mut file: F) -> anyhow::Result<BufReader<F>> {
    let body_bytes = file
        .seek(io::SeekFrom::End(0))?
        .saturating_sub(DIGEST_BYTES);
    file.rewind()?;
    let mut file = BufReader::with_capacity(1 << 20, file);
    let mut magic = Vec::new();
    file.by_ref()
        .take(MAGIC.len() as u64)
        .read_to_end(&mut magic)?;
    ensure!(
        magic == MAGIC,
        "it is not a Tidemark backup, or a newer Tidemark wrote it (for an etcd's data, see `tidemark import`)"
    );

    file.rewind()?;
    let (mut digest, mut stated) = (Sha256::new(), Vec::new());
    io::copy(&mut file.by_ref().take(body_bytes), &mut digest)?;
    file.read_to_end(&mut stated)?;
    ensure!(
        stated == digest.finalize()[..],
        "it is damaged or incomplete: its checksum does not match"
    );
    file.seek(io::SeekFrom::Start(MAGIC.len() as u64))?;
    Ok(file)
}

fn next_chunk(file: &mut impl Read) -> io::Result<Option<Bytes>> {
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    match u32::from_le_bytes(length) as usize {
        0 => Ok(None),
        length @ ..=MAX_CHUNK_BYTES => {
            let mut chunk = vec![0; length];
            file.read_exact(&mut chunk)?;
            Ok(Some(chunk.into()))
        }
        length => Err(io::Error::other(format!("a chunk claims {length} bytes"))),
    }
}
