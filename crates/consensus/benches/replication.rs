//! Three members in one process, on real sockets and files, with a state machine that does
//! nothing: what consensus alone costs. `cargo bench -p tidemark-consensus`

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use rand::RngExt;
use tidemark_consensus::{Chunks, Config, Digester, Directory, Node, Phase, StateMachine};
use tidemark_net::{Dialer, Security};
use tokio_util::sync::CancellationToken;

const RUN: Duration = Duration::from_secs(2);

struct Nothing;

impl StateMachine for Nothing {
    type Reply = ();

    fn apply(&mut self, commands: Vec<(Bytes, u64)>, reply: &mut dyn FnMut(())) {
        commands.iter().for_each(|_| reply(()));
    }

    fn publish(&mut self) {}

    fn set_history(&mut self, _: u64) {}

    fn freeze(&mut self, _: u32) -> Chunks {
        Box::new(std::iter::empty())
    }

    fn digest(&mut self, _: tidemark_consensus::Coverage) -> Digester {
        Box::new(std::iter::empty())
    }

    fn restore(&mut self, chunks: &mut dyn Iterator<Item = io::Result<Bytes>>) -> io::Result<()> {
        chunks.collect::<io::Result<Vec<_>>>().map(drop)
    }
}

/// Text that compresses about threefold by itself, as a pod does.
fn command(bytes: usize) -> Bytes {
    let field = || format!("\"name\":\"app-{:08x}\",", rand::rng().random::<u32>());
    std::iter::repeat_with(field)
        .flat_map(String::into_bytes)
        .take(bytes)
        .collect()
}

/// Runs `callers` closed loops, spread over `nodes`. A size of zero means read barriers.
async fn measure(label: &str, nodes: &[Node<()>], callers: usize, bytes: usize) {
    let commands: Arc<Vec<_>> = Arc::new((0..4_096).map(|_| command(bytes)).collect());
    let start = Instant::now();
    let call = |caller: usize| {
        let (node, commands) = (nodes[caller % nodes.len()].clone(), commands.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while start.elapsed() < RUN {
                let sent = Instant::now();
                match bytes {
                    0 => node.read_barrier().await.unwrap(),
                    _ => node
                        .propose(commands[(caller + latencies.len()) % commands.len()].clone())
                        .await
                        .unwrap(),
                }
                latencies.push(sent.elapsed());
            }
            latencies
        })
    };
    let mut latencies: Vec<_> = join_all((0..callers).map(call))
        .await
        .into_iter()
        .flat_map(Result::unwrap)
        .collect();
    latencies.sort();
    let millis = |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    let rate = latencies.len() as f64 / RUN.as_secs_f64();
    println!(
        "{label:<28}{callers:>5} callers {rate:>9.0}/s   p50 {:>6.2} ms   p99 {:>6.2} ms",
        millis(50),
        millis(99)
    );
}

#[tokio::main]
async fn main() {
    let (directory, shutdown) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let listeners =
        ["a", "b", "c"].map(|name| (name, Security::default().bind("127.0.0.1:0").unwrap()));
    let url = |(name, listener): &(&str, tidemark_net::Listener)| {
        (
            name.to_string(),
            format!("http://{}", listener.local_addr()),
        )
    };
    let members: BTreeMap<_, _> = listeners.iter().map(url).collect();
    let (mut nodes, mut runners) = (Vec::new(), Vec::new());
    for (name, listener) in listeners {
        let disk = Arc::new(Directory::open(directory.path().join(name)).unwrap());
        let (node, runner) = Node::new(
            Config::new(name, members.clone(), rand::random()),
            Nothing,
            disk,
            Dialer::default(),
        );
        tokio::spawn(tidemark_net::serve(
            listener,
            tonic::service::Routes::new(node.peer_service()),
            shutdown.clone(),
        ));
        runners.push(tokio::spawn(runner.run(shutdown.clone())));
        nodes.push(node);
    }
    let _order = nodes[0].order(tidemark_consensus::Order::Found);
    for node in &nodes {
        node.status()
            .wait_for(|status| status.phase == Phase::Serving)
            .await
            .unwrap();
    }
    nodes.sort_by_key(|node| !node.status().borrow().is_leader());

    measure("barrier, leader", &nodes[..1], 1, 0).await;
    measure("barrier, follower", &nodes[1..2], 1, 0).await;
    measure("barrier, all", &nodes, 256, 0).await;
    measure("300 B, leader", &nodes[..1], 1, 300).await;
    measure("300 B, follower", &nodes[1..2], 1, 300).await;
    measure("300 B, all", &nodes, 256, 300).await;
    measure("5 KB, all", &nodes, 256, 5_000).await;
    tokio::join!(
        measure("5 KB, all", &nodes, 64, 5_000),
        measure("  barrier meanwhile", &nodes[1..2], 1, 0)
    );
    shutdown.cancel();
    join_all(runners).await;
}
