//! Which server a client connects to. Each worker stands in for a TCP balancer that counts
//! connections. It makes no health checks, so a server that accepts and cannot answer gets clients.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::clock::{self, Micros};
use crate::dial::Target;

/// One try and three retries, which is the default of HAProxy.
const TRIES_PER_ATTEMPT: usize = 4;

/// While every server refuses, one try in this time goes out and the others fail here, as they
/// would at a balancer. A fleet's futile tries would otherwise fill the network between test
/// machines, and each that is lost there costs its client a second.
const OUTAGE_DIAL_INTERVAL: Micros = 2500;
/// As in `deploy/haproxy.cfg`.
const WEIGHT_INTERVAL: Duration = Duration::from_millis(250);
const WEIGHT_TIMEOUT: Duration = Duration::from_secs(2);
const FULL_WEIGHT: usize = 100;

/// What all of a worker's clients know of one set of servers.
pub struct Balancer {
    /// A server's count of references tells how many of this worker's clients are on it.
    targets: Vec<Arc<Target>>,
    /// For each server, whether the last try failed.
    refusing: Vec<AtomicBool>,
    /// For each server, from 1 to [`FULL_WEIGHT`].
    weights: Vec<AtomicUsize>,
    /// `None` where the one target is a real balancer, which is to get every try.
    next_dial_in_outage: Option<AtomicI64>,
}

impl Balancer {
    pub fn new(targets: Vec<Target>) -> Arc<Self> {
        Arc::new(Self {
            refusing: targets.iter().map(|_| AtomicBool::new(false)).collect(),
            weights: targets.iter().map(|_| FULL_WEIGHT.into()).collect(),
            targets: targets.into_iter().map(Arc::new).collect(),
            next_dial_in_outage: Some(AtomicI64::new(0)),
        })
    }

    pub fn real(target: Target) -> Arc<Self> {
        Arc::new(Self {
            targets: vec![Arc::new(target)],
            refusing: vec![AtomicBool::new(false)],
            weights: vec![FULL_WEIGHT.into()],
            next_dial_in_outage: None,
        })
    }

    /// For as long as the process runs.
    pub fn keep_asking_for_weights(self: &Arc<Self>) {
        for server in 0..self.targets.len() {
            let balancer = self.clone();
            tokio::spawn(async move {
                loop {
                    let asking = ask_for_weight(&balancer.targets[server]);
                    if let Ok(weight) = tokio::time::timeout(WEIGHT_TIMEOUT, asking).await {
                        // A server that is down will start with its full weight.
                        balancer.weights[server].store(weight.unwrap_or(FULL_WEIGHT), Relaxed);
                    }
                    tokio::time::sleep(WEIGHT_INTERVAL).await;
                }
            });
        }
    }

    /// Its clients, counting the next one, for each unit of its weight.
    fn load_of(&self, server: usize) -> usize {
        Arc::strong_count(&self.targets[server]) * FULL_WEIGHT / self.weights[server].load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.targets.is_empty()
    }

    fn may_dial(&self, now: Micros) -> bool {
        let take_turn = |next| (now >= next).then_some(now + OUTAGE_DIAL_INTERVAL);
        self.refusing.iter().any(|refusing| !refusing.load(Relaxed))
            || (self.next_dial_in_outage.as_ref())
                .is_none_or(|next| next.fetch_update(Relaxed, Relaxed, take_turn).is_ok())
    }
}

async fn ask_for_weight(target: &Target) -> Option<usize> {
    let (mut stream, mut line) = (target.connect(None).await.ok()?, String::new());
    stream
        .write_all(b"GET /weight HTTP/1.0\r\n\r\n")
        .await
        .ok()?;
    BufReader::new(stream).read_line(&mut line).await.ok()?;
    let percent = (line.split_whitespace()).find_map(|word| word.strip_suffix('%'))?;
    Some(percent.parse::<usize>().ok()?.clamp(1, FULL_WEIGHT))
}

/// One client's choice among the servers.
pub struct Route {
    pub client: u32,
    servers: Arc<Balancer>,
    /// The servers that this client has tried or left. They come last until it has been to all.
    visited: Vec<bool>,
    place: Option<Arc<Target>>,
}

/// The servers that one attempt to connect has tried.
#[derive(Default)]
pub struct Attempt(Vec<usize>);

impl Route {
    pub fn new(servers: Arc<Balancer>, client: u32) -> Self {
        Self {
            client,
            visited: vec![false; servers.targets.len()],
            servers,
            place: None,
        }
    }

    /// Confines the client to the first server.
    pub fn keep_to_first(&mut self) {
        self.visited.truncate(1);
    }

    /// Moves to the server with the fewest clients, or to none if the attempt is used up.
    pub fn next(&mut self, attempt: &mut Attempt) -> Option<Arc<Target>> {
        self.place = None;
        if !self.servers.may_dial(clock::local()) {
            return None;
        }
        if !self.visited.contains(&false) {
            self.visited.fill(false);
        }
        let count = self.visited.len();
        // Ties go by the client's number, which spreads clients that each have a worker of their own.
        let chosen = (0..count)
            .map(|offset| (self.client as usize + offset) % count)
            .filter(|server| attempt.0.len() < TRIES_PER_ATTEMPT && !attempt.0.contains(server))
            .min_by_key(|&server| (self.visited[server], self.servers.load_of(server)))?;
        attempt.0.push(chosen);
        self.visited[chosen] = true;
        self.place = Some(self.servers.targets[chosen].clone());
        self.place.clone()
    }

    /// The last server tried, unless a real balancer hides it.
    pub fn cache_tried(&self, Attempt(tried): &Attempt) -> Option<u16> {
        self.servers.next_dial_in_outage.as_ref()?;
        tried.last().map(|&server| server as u16)
    }

    /// The last server tried did not take the connection.
    pub fn refused(&self, Attempt(tried): &Attempt) {
        tried
            .last()
            .inspect(|&&server| self.servers.refusing[server].store(true, Relaxed));
    }

    /// The last server tried took the connection, so the others' refusals are forgotten.
    pub fn accepted(&mut self, Attempt(tried): Attempt) {
        if let Some(&server) = tried.last() {
            self.servers.refusing[server].store(false, Relaxed);
            self.place = Some(self.servers.targets[server].clone());
        }
        for (server, visited) in self.visited.iter_mut().enumerate() {
            *visited = tried.last() == Some(&server);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn fleet(servers: usize, clients: u32) -> Vec<Route> {
        let urls: Vec<_> = (0..servers)
            .map(|port| format!("http://127.0.0.1:{port}"))
            .collect();
        let targets = Target::resolve_all(&urls).await.unwrap();
        let servers = Balancer::new(targets);
        (0..clients)
            .map(|client| Route::new(servers.clone(), client))
            .collect()
    }

    /// One attempt. Returns the server that took it.
    fn connect(route: &mut Route, listens: impl Fn(usize) -> bool) -> Option<usize> {
        let mut attempt = Attempt::default();
        while route.next(&mut attempt).is_some() {
            let server = *attempt.0.last().unwrap();
            if listens(server) {
                route.accepted(attempt);
                return Some(server);
            }
        }
        None
    }

    #[tokio::test]
    async fn the_first_of_twelve_servers_to_listen_gets_no_more_than_its_share() {
        let mut routes = fleet(12, 1200).await;
        for (client, route) in routes.iter_mut().enumerate() {
            (0..client % 7).for_each(|_| assert_eq!(connect(route, |_| false), None));
        }
        let mut clients = [0; 12];
        // A fifth of the clients come while it is alone.
        for (client, route) in routes.iter_mut().enumerate() {
            let early = connect(route, |server| server == 0 || client >= 240);
            clients[early.or_else(|| connect(route, |_| true)).unwrap()] += 1;
        }
        assert!(
            clients.iter().all(|each| (90..=110).contains(each)),
            "{clients:?}"
        );
    }

    #[tokio::test]
    async fn servers_get_clients_in_proportion_to_their_weights() {
        let mut routes = fleet(3, 222).await;
        routes[0].servers.weights[0].store(25, Relaxed);
        let mut clients = [0; 3];
        for route in &mut routes {
            clients[connect(route, |_| true).unwrap()] += 1;
        }
        assert_eq!(clients, [24, 99, 99]);
    }

    #[tokio::test]
    async fn tries_are_rationed_only_while_every_server_refuses() {
        let balancer = fleet(2, 1).await.remove(0).servers;
        let dials = |now| (0..10).filter(|_| balancer.may_dial(now)).count();
        balancer.refusing[0].store(true, Relaxed);
        assert_eq!(dials(0), 10);
        balancer.refusing[1].store(true, Relaxed);
        assert_eq!([0, 1, OUTAGE_DIAL_INTERVAL].map(dials), [1, 0, 1]);
        balancer.refusing[0].store(false, Relaxed);
        assert_eq!(dials(OUTAGE_DIAL_INTERVAL), 10);
    }

    #[tokio::test]
    async fn a_client_finds_the_only_server_that_listens() {
        for (servers, attempts) in [(3, 1), (12, 3)] {
            for route in &mut fleet(servers, 24).await {
                connect(route, |_| true).unwrap();
                let found = (0..attempts).find_map(|_| connect(route, |server| server == 1));
                assert_eq!(found, Some(1));
            }
        }
    }

    #[tokio::test]
    async fn a_client_that_is_sent_away_does_not_go_straight_back_to_the_emptiest_server() {
        let mut routes = fleet(3, 30).await;
        let first: Vec<_> = routes
            .iter_mut()
            .map(|route| connect(route, |_| true))
            .collect();
        for (route, first) in routes.iter_mut().zip(first) {
            assert_ne!(connect(route, |_| true), first);
        }
    }
}
