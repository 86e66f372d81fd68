//! Founds a store from a running etcd, or from a lone store.

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_history::{Record, Revision, Snapshot, Value};
use tidemark_kv::validate::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use tidemark_mirror::restores::{NOTE_KEY, Note};
use tidemark_mvcc::{Command, Machine, State};
use tidemark_proto::mvccpb::KeyValue;
use tidemark_store::restore::{Founder, Founding, Restored};

use super::fence::FenceArgs;
use super::lone_store::LoneStore;
use super::remote::{EtcdArgs, Leases, Remote};
use super::verify::Verifier;

/// A refusal names this many keys, and this much of each.
const NAMED_KEYS: usize = 20;
const NAMED_KEY_BYTES: usize = 1024;

#[derive(clap::Args)]
#[command(mut_arg("members", |members| members.required(true).help("Every member of the new cluster, this one included")))]
#[command(mut_arg("etcd_servers", |servers| servers.visible_alias("from").help("The client addresses of the etcd, or of the lone store")))]
pub struct Import {
    #[command(flatten)]
    founder: Founder,
    #[command(flatten)]
    etcd: EtcdArgs,
    #[command(flatten)]
    fence: FenceArgs,
}

/// No member starts from the data directory unless the copy is verified.
pub async fn import(options: Import) -> anyhow::Result<()> {
    let founding = options.founder.begin().await?;
    let (source, fence) = (options.etcd.connect().await?, options.fence);
    fence.check_source(&source).await?;
    let lone_store = LoneStore::at(&source).await?;
    if let Some(lone_store) = &lone_store
        && founding.urls().len() > 1
    {
        lone_store.ensure_outside(&founding.urls()).await?;
    }
    let report = match lone_store.filter(|_| !fence.keep_source_writable) {
        None => found(founding, &source, &fence, None).await?,
        Some(lone_store) => {
            // It refuses writes from the start, so nobody has to stop its writers.
            let copying = found(founding, &source, &fence, Some(&lone_store));
            let report = fence.finish(&source, copying).await.context(
                "nothing was imported. If the lone store has stopped, delete the file `moved` in \
                 its data directory and start it. Then import again",
            )?;
            report
                + "\nThe lone store has stopped for good. Point its caches and clients at the new members."
        }
    };
    Ok(writeln!(stdout(), "{report}")?)
}

/// Returns what to tell the operator.
async fn found(
    founding: Founding,
    etcd: &Remote,
    fence: &FenceArgs,
    lone_store: Option<&LoneStore<'_>>,
) -> anyhow::Result<String> {
    let copying = async {
        let Some(lone_store) = lone_store else {
            return copy(etcd).await;
        };
        let leases = etcd.live_leases(etcd.lease_ids().await?).await?;
        Ok((lone_store.state().await?, leases))
    };
    let (copied, leases) = copying.await.context("cannot read the source")?;
    ensure_writable(&copied)?;
    ensure_no_reused_revisions(copied.view.head.get(&NOTE_KEY).map(|it| to_pair(it)))?;
    // What is verified has been through the format in which it will be stored.
    let mut machine = Machine::default();
    machine.restore(copied.chunks_of_head().map(Ok))?;

    let state = machine.state();
    let records = state.view.head.records().iter();
    let pairs = stream::iter(records.map(|record| Ok(to_pair(record))));
    let mut verifier = Verifier::new(etcd, &leases, false);
    let compared = verifier.compare(pairs.boxed(), KeyValue::eq).await?;
    // This comes before the fence, which an etcd that is in use should never meet.
    let compared = verifier.check_since(compared).await?;
    let copied = state.view.revision();
    let last_steps = async {
        let compared = verifier.check_since(compared).await?;
        verifier.check_leases().await?;
        for id in verifier.expired() {
            // It fails only for a lease that the copy never had.
            _ = machine.apply(Command::Revoke(id), 0);
        }
        let state = machine.state();
        let reached = Revision(compared).max(state.view.revision());
        // There may be no fence, or somebody may have lifted it.
        let last_check = async |start: Revision| {
            let reached = verifier.check_since(compared).await?;
            ensure!(
                reached < start.0,
                "the etcd has reached revision {reached} meanwhile: give a higher --revision"
            );
            ensure_no_reused_revisions(etcd.get(NOTE_KEY).await?)?;
            // No member can start from the copy while its source could still take a write.
            if let Some(lone_store) = lone_store {
                lone_store.retire().await?;
            }
            Ok(())
        };
        let restored = founding.finish(machine, reached, last_check).await?;
        Ok((restored, state.leases.all().len()))
    };
    let (restored, leases) = fence.finish(etcd, last_steps).await?;
    let Restored {
        keys,
        history,
        revision,
        ..
    } = restored;
    Ok(format!(
        "imported and verified {keys} keys and {leases} leases from revision {copied} as history {history:x}, at revision {revision}\n{}",
        restored.next_step()
    ))
}

async fn copy(etcd: &Remote) -> anyhow::Result<(State, Leases)> {
    let extent = etcd.extent().await?;
    let records = etcd.pairs(extent, "copying").map_ok(to_record);
    let records: Vec<_> = records.try_collect().await?;
    ensure!(
        records.is_sorted_by(|one, next| one.key < next.key),
        "it sent its keys out of order"
    );
    let mut ids = etcd.lease_ids().await?;
    ids.extend(
        records
            .iter()
            .map(|record| record.lease)
            .filter(|&id| id != 0),
    );
    let leases = etcd.live_leases(ids).await?;
    let mut ttls = BTreeMap::from_iter(leases.iter().map(|(&id, lease)| (id, lease.granted_ttl)));
    // A lease that has ended since the keys were read gets the shortest TTL, and so ends here too.
    for record in records.iter().filter(|record| record.lease != 0) {
        ttls.entry(record.lease).or_insert(0);
    }
    let head = Snapshot::from_sorted(Revision(extent.revision), records);
    let state = State::imported(head, &ttls).expect("every key's lease has a TTL");
    Ok((state, leases))
}

/// Each key keeps its revision, and at our store no cache remembers that a lost version may have had it too.
fn ensure_no_reused_revisions(stored_note: Option<KeyValue>) -> anyhow::Result<()> {
    let note = stored_note.and_then(|it| serde_json::from_slice::<Note>(&it.value).ok());
    ensure!(
        !note.is_some_and(|it| it.is_reused),
        "the etcd has gone back and issued revisions again, so its caches refuse them, and after an \
         import they would not. Restart its clients, run `tidemark accept-restore`, and import again"
    );
    Ok(())
}

/// An etcd with a raised limit may hold keys that the store would never let anyone write again.
fn ensure_writable(state: &State) -> anyhow::Result<()> {
    let records = state.view.head.records().iter();
    let too_large: Vec<_> = records
        .filter(|record| record.key.len() > MAX_KEY_BYTES || record.value.len() > MAX_VALUE_BYTES)
        .map(|record| {
            let start = record.key[..record.key.len().min(NAMED_KEY_BYTES)].escape_ascii();
            let (key, value) = (record.key.len(), record.value.len());
            format!("\n  {start} (key of {key} bytes, value of {value})")
        })
        .collect();
    ensure!(
        too_large.is_empty(),
        "the store takes keys of up to {MAX_KEY_BYTES} bytes and values of up to {MAX_VALUE_BYTES}. \
         Shrink or delete the {} that are larger, and import again:{}",
        too_large.len(),
        too_large[..too_large.len().min(NAMED_KEYS)].concat()
    );
    Ok(())
}

fn to_record(pair: KeyValue) -> Arc<Record> {
    Arc::new(Record {
        key: pair.key[..].into(),
        value: Value::from(&pair.value[..]),
        create_revision: Revision(pair.create_revision),
        mod_revision: Revision(pair.mod_revision),
        version: pair.version,
        lease: pair.lease,
        note: (),
    })
}

fn to_pair(record: &Record) -> KeyValue {
    KeyValue {
        key: Bytes::copy_from_slice(&record.key),
        value: record.value.to_bytes(),
        create_revision: record.create_revision.0,
        mod_revision: record.mod_revision.0,
        version: record.version,
        lease: record.lease,
    }
}
