//! The data directory: the member's identity, its newest snapshot and its log.

pub mod log;
mod record;
pub mod segments;
pub mod snapshot;
pub mod summary;
mod synced;
#[cfg(test)]
mod tests;

use std::io;

use prost::Message;

use self::log::Scan;
use self::record::{FILE_HEADER_BYTES, RecordFile, TEMPORARY_PREFIX, damaged, decode};
use self::segments::SEGMENTS;
use self::snapshot::{SNAPSHOTS, Snapshot};
use self::summary::LogSummary;
use crate::apply::replay_entries;
use crate::machine::Machine;
use crate::wire::{Entry, Identity, Membership, Position};
use crate::{Disk, Fatal, MemberId};

const IDENTITY_FILE: &str = "member";
/// Marks a directory in which a restore has begun. It becomes [`IDENTITY_FILE`] as the last step.
const FOUNDING_FILE: &str = "unfinished-restore";
const ASIDE_PREFIX: &str = "aside-";
const REPLAY_BYTES: u64 = 16 << 20;

/// Sorts a storage error into damage and a failing disk.
pub fn fatal(error: io::Error) -> Fatal {
    match error.kind() {
        io::ErrorKind::InvalidData => Fatal::Damaged(error.to_string()),
        io::ErrorKind::Unsupported => Fatal::Config(error.to_string()),
        _ => Fatal::Disk(error),
    }
}

/// `None` if the directory holds no member.
pub fn read_identity(disk: &dyn Disk) -> io::Result<Option<Identity>> {
    if !exists(disk, IDENTITY_FILE)? {
        if exists(disk, FOUNDING_FILE)? {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "a restore or an import into the data directory did not finish: run it again, or \
                 empty the directory to start without its data",
            ));
        }
        let is_empty = SEGMENTS.list(disk)?.is_empty() && SNAPSHOTS.list(disk)?.is_empty();
        return if is_empty {
            Ok(None)
        } else {
            Err(damaged(format!("the file `{IDENTITY_FILE}` is missing")))
        };
    }
    let file = RecordFile::open(disk, IDENTITY_FILE)?;
    decode(file.read(FILE_HEADER_BYTES, file.file.size()?)?.payload).map(Some)
}

pub async fn write_identity(disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
    write_identity_as(IDENTITY_FILE, disk, identity).await
}

async fn write_identity_as(name: &str, disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
    let file = RecordFile::create(disk, name.to_owned(), identity.id)?;
    file.write(FILE_HEADER_BYTES, 0, &identity.encode_to_vec())?;
    file.publish(disk).await
}

/// Claims an empty directory for a restore, or clears what an unfinished one has left. From now
/// until a restore finishes, no member starts on it. It would otherwise found an empty cluster.
pub async fn begin_founding(disk: &dyn Disk) -> Result<(), Fatal> {
    let has_foreign_snapshot = !SNAPSHOTS.list(disk)?.is_empty() && !exists(disk, FOUNDING_FILE)?;
    if exists(disk, IDENTITY_FILE)? || !SEGMENTS.list(disk)?.is_empty() || has_foreign_snapshot {
        return Err(Fatal::Config("the data directory is not empty".to_owned()));
    }
    disk.create(FOUNDING_FILE)?.sync().await?;
    remove_all(disk, TEMPORARY_PREFIX)?;
    snapshot::remove_older(disk, u64::MAX)?;
    Ok(disk.sync_names().await?)
}

/// One rename both names the member and takes the mark away, so no crash leaves both or neither.
pub async fn finish_founding(disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
    write_identity_as(FOUNDING_FILE, disk, identity).await?;
    disk.rename(FOUNDING_FILE, IDENTITY_FILE)?;
    disk.sync_names().await
}

fn exists(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|listed| listed == name))
}

/// Turns a directory that holds no entries back into an empty one.
pub async fn forget_identity(disk: &dyn Disk) -> io::Result<()> {
    set_aside(disk).await?;
    disk.remove(IDENTITY_FILE)?;
    disk.sync_names().await
}

/// Takes the log and snapshot out of use, but keeps them for the operator. Newest first, so that a
/// crash leaves what is merely an old disk.
///
/// Each set gets the next number. An earlier set may hold the only copy of confirmed writes.
pub async fn set_aside(disk: &dyn Disk) -> io::Result<()> {
    let set_of = |name: &String| {
        let (_, number) = name.strip_prefix(ASIDE_PREFIX)?.rsplit_once('.')?;
        number.parse::<u32>().ok()
    };
    let set = disk.list()?.iter().filter_map(set_of).max().unwrap_or(0) as u64 + 1;
    synced::forget(disk)?;
    for series in [SEGMENTS, SNAPSHOTS] {
        for name in series
            .list(disk)?
            .into_iter()
            .rev()
            .map(|number| series.name(number))
        {
            disk.rename(&name, &format!("{ASIDE_PREFIX}{name}.{set}"))?;
        }
    }
    disk.sync_names().await
}

fn remove_all(disk: &dyn Disk, prefix: &str) -> io::Result<()> {
    disk.list()?
        .iter()
        .filter(|name| name.starts_with(prefix))
        .try_for_each(|name| disk.remove(name))
}

/// A data directory after its committed part has been applied.
pub struct Loaded {
    pub membership: Membership,
    /// Its `commit` has been applied.
    pub log: Scan,
    /// The entries after `log.commit`.
    pub uncommitted: Vec<Entry>,
    /// Set if the snapshot replaced the log, which the next batch must record.
    pub restart_after: Option<Position>,
    pub snapshot_index: u64,
    pub snapshot_bytes: u64,
    /// The member that the snapshot is an unconfirmed copy of, or zero.
    pub copied_from: MemberId,
    pub replay_cost: u64,
}

/// What a member that starts again within one process need not read.
#[derive(Default)]
pub struct Held {
    /// The index of a snapshot that the machine holds already, or zero.
    pub index: u64,
    pub log: Option<Scan>,
}

/// Reads the directory into `machine`, which is left alone if there is damage.
pub async fn load<R: Send + 'static>(
    disk: &dyn Disk,
    mut membership: Membership,
    machine: &mut Machine<R>,
    held: Held,
) -> io::Result<Loaded> {
    let mut log = match held.log {
        Some(log) => log,
        None => {
            remove_all(disk, TEMPORARY_PREFIX)?;
            // A killed process may have renamed a file without making that durable.
            disk.sync_names().await?;
            Scan::of(disk).await?
        }
    };
    let snapshot = Snapshot::open_newest(disk)?;
    let (position, snapshot_bytes, copied_from) = snapshot
        .as_ref()
        .map(|file| (file.position, file.size, file.copied_from))
        .unwrap_or_default();
    let snapshot_history = snapshot.as_ref().map(|file| file.membership.history);
    let restart_after = join(&mut log, position)?;
    if let Some(snapshot) = snapshot {
        membership =
            std::cmp::max_by_key(membership, snapshot.membership.clone(), Membership::recency);
        if position.index != held.index {
            snapshot.restore(&mut **machine)?;
        }
        snapshot::remove_older(disk, position.index)?;
    }

    let (mut uncommitted, mut next, mut replay_cost) = (Vec::new(), position.index + 1, 0);
    while next <= log.summary.last_index {
        // The machine has changed by now, so damage can no longer be repaired in this process.
        let mut entries = log
            .segments
            .read(disk, next, log.summary.last_index, REPLAY_BYTES)
            .map_err(io::Error::other)?;
        next = entries.last().expect("the scan found this entry").index + 1;
        let committed = entries.partition_point(|entry| entry.index <= log.commit);
        uncommitted.extend(entries.split_off(committed));
        // A membership may name the history, so each begins a run.
        for run in entries.chunk_by(|_, next| next.membership().is_none()) {
            if let Some(newer) = run[0]
                .membership()
                .filter(|logged| logged.recency() > membership.recency())
            {
                membership = newer;
            }
            replay_cost += replay_entries(machine, membership.history, run);
        }
    }
    log.summary
        .memberships
        .retain(|logged| logged.index > membership.index.max(log.commit));
    machine.publish();
    // With an overrule, the operator has declared this state the right one.
    let is_overruled = snapshot_history != Some(membership.history);
    Ok(Loaded {
        membership,
        log,
        uncommitted,
        restart_after,
        snapshot_index: position.index,
        snapshot_bytes,
        copied_from: if is_overruled { 0 } else { copied_from },
        replay_cost,
    })
}

/// Fits the log to the snapshot at `position`. Returns that position if the log is void.
fn join(log: &mut Scan, position: Position) -> io::Result<Option<Position>> {
    let summary = &mut log.summary;
    let base = summary.base.index;
    if base > position.index {
        return Err(damaged(format!(
            "entries {} to {base} are in no snapshot or log",
            position.index + 1
        )));
    }
    let mut restart_after = None;
    if base == position.index {
        summary.base = position;
    } else if summary.position(position.index) == Some(position) {
        // The first entry becomes the base, whose term Raft must know.
        summary.trim(base + 1);
    } else {
        *summary = LogSummary::after(position);
        restart_after = Some(position);
    }
    log.commit = log.commit.clamp(position.index, summary.last_index);
    if log.term < position.term {
        (log.term, log.vote) = (position.term, 0);
    }
    Ok(restart_after)
}
