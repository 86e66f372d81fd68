//! Measures what the counting costs when 8,000 nodes open 18 watches each, on all cores at once.

use std::time::{Duration, Instant};

use tidemark_clients::{Clients, Description, Meter, Resource};
use tidemark_net::{Account, Usage};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: usize = 8000;
const WATCHES: usize = 18;

/// Runs `work` for each part on a thread of its own, and prints the threads' time for each watch.
fn measure<T: Send>(what: &str, parts: &mut [T], work: impl Fn(&mut T) + Sync) {
    let timed = |part| {
        let began = Instant::now();
        work(part);
        began.elapsed()
    };
    let total: Duration = std::thread::scope(|scope| {
        let threads = Vec::from_iter(parts.iter_mut().map(|part| scope.spawn(|| timed(part))));
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    });
    let each = total / (NODES * WATCHES) as u32;
    println!("{what}: {each:?} for each watch, {total:.1?} in all");
}

fn main() {
    let clients = Clients::new(None).unwrap();
    let nodes = Vec::from_iter((0..NODES).map(|it| format!("system:node:node-{it}")));
    let kinds = Vec::from_iter((0..WATCHES).map(|it| format!("kind{it}")));
    let groups = &["system:nodes".into(), "system:authenticated".into()];
    let threads = std::thread::available_parallelism().unwrap().get();
    let parts = nodes.chunks(NODES.div_ceil(threads));
    let mut parts = Vec::from_iter(parts.map(|nodes| (nodes, Vec::<Box<Meter>>::new())));
    measure("open", &mut parts, |(nodes, meters)| {
        for user in *nodes {
            for plural in &kinds {
                let meter = clients.meter(&Description {
                    user,
                    groups,
                    user_agent: "kubelet/v1.37.3 (linux/amd64) kubernetes/0123456",
                    verb: "watch",
                    resource: Resource { plural, group: "" },
                });
                meter.answered(200, None);
                meters.push(meter.into());
            }
        }
    });
    for (what, bytes) in [("an event", 1000), ("an event that is recorded", 1 << 16)] {
        let usage = Usage {
            bytes,
            ..Usage::default()
        };
        measure(what, &mut parts, |(_, meters)| {
            meters.iter().for_each(|it| it.charge(usage));
        });
    }
    measure("a report", &mut [()], |()| {
        drop(clients.report(Duration::MAX))
    });
    measure("close", &mut parts, |(_, meters)| meters.clear());
    println!("a meter has {} bytes", size_of::<Meter>());
}
