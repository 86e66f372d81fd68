//! Prints what one request costs the fair queue, by how many principals wait.

use std::collections::VecDeque;
use std::time::Instant;

use tidemark_load::{FairQueue, FlowId, Limits, Request};

const REQUESTS: u32 = 1_000_000;

fn main() {
    for principals in [1, 100, 8000, 100_000] {
        let mut queue = FairQueue::new(Limits {
            seats: 1,
            ..Limits::NONE
        });
        let began = Instant::now();

        let mut asking = VecDeque::from_iter(0..principals);
        for _ in 0..REQUESTS {
            for principal in asking.drain(..) {
                let flow = FlowId::new(principal % 4, principal);
                queue.arrive(
                    Request {
                        flow,
                        seats: 1,
                        cost: 1000,
                    },
                    principal,
                    began,
                );
            }
            let (principal, running) = queue.start_next(began, |_| true).expect("the seat is free");
            queue.finish(running, 500 + principal % 1000);
            asking.push_back(principal);
        }
        println!(
            "{principals:7} principals: {:?}",
            began.elapsed() / REQUESTS
        );
    }
}
