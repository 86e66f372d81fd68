//! Times applying, snapshotting, restoring and trimming, with no Raft, disk or network.
//!
//! `cargo run --release -p tidemark-mvcc --example state_timings -- KEYS VALUE_BYTES EVENTS`

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::Revision;
use tidemark_mvcc::{Command, Machine};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{PutRequest, RequestOp, TxnRequest};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITES_PER_BATCH: usize = 16;
const EVENTS_PER_TRIM: i64 = 1024;

/// A quarter of the value is random letters, so it compresses about fivefold.
fn put(key: usize, value_bytes: usize, random: &mut SmallRng) -> Command {
    let mut value = vec![b' '; value_bytes];
    value[..value_bytes / 4].fill_with(|| random.random_range(b'0'..=b'z'));
    let key = format!("/registry/pods/default/pod-{key:09}").into();
    let put = PutRequest {
        key,
        value: value.into(),
        ..Default::default()
    };
    let success = vec![RequestOp {
        request: Some(Request::RequestPut(put)),
    }];
    Command::Txn(TxnRequest {
        success,
        ..Default::default()
    })
}

fn apply(machine: &mut Machine, batch: Vec<Command>) -> Duration {
    let started = Instant::now();
    for command in batch {
        machine.apply(command, 1).expect("every command is valid");
    }
    machine.publish();
    started.elapsed()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Result<Vec<usize>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let [keys, value_bytes, events] = numbers?[..] else {
        return Err("usage: timings KEYS VALUE_BYTES EVENTS".into());
    };
    let (mut machine, mut random) = (Machine::default(), SmallRng::seed_from_u64(1));
    for key in 0..keys {
        machine.apply(put(key, value_bytes, &mut random), 1)?;
    }
    let loaded = machine.state().view.revision();
    apply(
        &mut machine,
        vec![Command::Compact(loaded - 1), Command::Trim(loaded)],
    );

    let mut applying = Duration::ZERO;
    for _ in 0..events / WRITES_PER_BATCH {
        let batch = (0..WRITES_PER_BATCH)
            .map(|_| put(random.random_range(0..keys), value_bytes, &mut random));
        applying += apply(&mut machine, batch.collect());
    }
    println!("apply     {:?} a write", applying / events.max(1) as u32);

    let started = Instant::now();
    let chunks: Vec<_> = machine.state().chunks().collect();
    let megabytes = chunks.iter().map(|chunk| chunk.len()).sum::<usize>() / 1_000_000;
    println!("snapshot  {:?} for {megabytes} MB", started.elapsed());

    let (mut restored, started) = (Machine::default(), Instant::now());
    restored.restore(chunks.into_iter().map(Ok))?;
    println!("restore   {:?}", started.elapsed());

    let started = Instant::now();
    restored.state().view.snapshot_at(loaded)?;
    println!("rewind    {:?} to the oldest revision", started.elapsed());

    let head = machine.state().view.revision();
    apply(&mut machine, vec![Command::Compact(head)]);
    let steps = (loaded.0..head.0).step_by(EVENTS_PER_TRIM as usize);
    let mut pauses: Vec<_> = steps
        .map(|through| apply(&mut machine, vec![Command::Trim(Revision(through))]))
        .collect();
    pauses.sort();
    println!(
        "trim      {:?} median, {:?} worst",
        pauses.get(pauses.len() / 2),
        pauses.last()
    );
    Ok(())
}
