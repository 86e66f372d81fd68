//! Prints what one request costs the fair queue, by how many principals wait.

use std::collections::VecDeque;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use tidemark_load::{FairQueue, FlowId, Limits, Priority, Request};

const REQUESTS: u32 = 1_000_000;

fn main() {
    for principals in [1, 100, 8000, 100_000] {
        let mut queue = FairQueue::new(Limits {
            seats: 1,
            spare_seats: 0,
            waiting: usize::MAX,
        });
        let began = Instant::now();
        let mut tickets = Vec::from_iter((0..principals).map(|_| None));
        let mut asking = VecDeque::from_iter(0..principals);
        for _ in 0..REQUESTS {
            for principal in asking.drain(..) {
                let flow = FlowId {
                    priority: Priority {
                        level: 0,
                        weight: NonZeroU32::MIN,
                    },
                    kind: principal as u64 % 4,
                    principal: principal as u64,
                };
                let request = Request {
                    seats: NonZeroUsize::MIN,
                    estimated_cost: 1000,
                    timeout: Duration::from_secs(10),
                };
                tickets[principal] = queue.arrive(flow, request, principal, began).ok();
            }
            let (principal, _) = queue.decide(began).expect("the seat is free");
            let ticket = tickets[principal].take().expect("it was queued");
            queue.set_cost(&ticket, 500 + principal as u64 % 1000);
            queue.leave(ticket);
            asking.push_back(principal);
        }
        println!(
            "{principals:7} principals: {:?}",
            began.elapsed() / REQUESTS
        );
    }
}
