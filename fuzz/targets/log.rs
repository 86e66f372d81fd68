//! A member whose files were damaged in any way stops with an error, or comes up with a prefix of
//! what it was given. The input is a list of edits to a data directory with a snapshot and a log.
#![no_main]

mod edit;

use std::io;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tidemark_consensus::{
    Chunks, Config, Coverage, Digester, Disk, Fatal, MemoryDisk, Node, Phase, StateMachine,
};
use tidemark_net::Dialer;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const COMMANDS: u8 = 40;

fn command(number: u8) -> Bytes {
    vec![number; 100].into()
}

/// Remembers its commands.
#[derive(Clone, Default)]
struct Recorder(Arc<Mutex<Vec<Bytes>>>);

impl StateMachine for Recorder {
    type Reply = ();

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(())) {
        for (command, _) in commands {
            self.0.lock().unwrap().push(command);
            reply(());
        }
    }

    fn publish(&mut self) {}

    fn set_history(&mut self, _history: u64) {}

    fn freeze(&mut self, _protocol: u32) -> Chunks {
        Box::new(self.0.lock().unwrap().clone().into_iter().map(Into::into))
    }

    fn digest(&mut self, _: Coverage) -> Digester {
        Box::new(std::iter::once(0))
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        *self.0.lock().unwrap() = chunks.collect::<Result<_, _>>()?;
        Ok(())
    }
}

/// Starts a lone member on `disk`, proposes `count` commands, and returns all that it has applied.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(disk: &MemoryDisk, count: u8) -> Result<Vec<Bytes>, Fatal> {
    let members = [("a".into(), "http://127.0.0.1:1".into())].into();
    let config = Config {
        snapshot_log_bytes: 4096,
        ..Config::new("a", members, count.into())
    };
    let recorder = Recorder::default();
    let (node, runner) = Node::new(
        config,
        recorder.clone(),
        Arc::new(disk.clone()),
        Dialer::default(),
    );
    let _order = node.order(tidemark_consensus::Order::Found);
    let client = async {
        let mut status = node.status();
        status
            .wait_for(|status| status.phase == Phase::Serving)
            .await
            .unwrap();
        node.read_barrier().await.unwrap();
        for number in 0..count {
            node.propose(command(number)).await.unwrap();
            // Gives the background snapshots their turn.
            sleep(Duration::from_millis(100)).await;
        }
        recorder.0.lock().unwrap().clone()
    };
    tokio::select! {
        biased;
        stopped = runner.run(CancellationToken::new()) => Err(stopped.unwrap_err()),
        applied = timeout(Duration::from_secs(60), client) => Ok(applied.expect("the member neither serves nor stops")),
    }
}

static INTACT: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::default();
    run(&disk, COMMANDS).unwrap();
    assert!(
        disk.list()
            .unwrap()
            .iter()
            .any(|name| name.starts_with("snapshot"))
    );
    assert_eq!(run(&disk.copy(), 0).unwrap().len(), usize::from(COMMANDS));
    disk
});

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, edit::Edit)>| {
    let disk = INTACT.copy();
    let names = disk.list().unwrap();
    for (file, edit) in edits {
        let file = disk.open(&names[usize::from(file) % names.len()]).unwrap();
        let size = file.size().unwrap() as usize;
        let mut bytes = file.read_at(0, size).unwrap().to_vec();
        edit.apply(&mut bytes);
        file.truncate(0).unwrap();
        file.write_at(0, &bytes).unwrap();
    }
    match run(&disk, 0) {
        Ok(applied) => assert!(
            applied
                .iter()
                .zip(0..)
                .all(|(applied, number)| *applied == command(number))
        ),
        Err(fatal) => assert!(matches!(fatal, Fatal::Damaged(_)), "{fatal}"),
    }
});
