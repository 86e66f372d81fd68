//! Decides which page of a large list is read next, and by which kube-apiserver.
//!
//! Pages are named by kube-apiserver's continue tokens, and the list is the chain of them from the first
//! token to the empty one. Positions only say how long a page should be so that it ends where another
//! begins. If they are wrong, objects are read twice, and the list is still right.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Each page costs kube-apiserver a pass over all keys that follow it, so few are better. But a slow
/// server's page is read again whole, and a server without snapshots holds it in memory.
pub const MAX_PAGE_OBJECTS: u64 = 20_000;
/// A server repeats another's page once that has taken this many times as long as its own do.
const REPEAT_FACTOR: f32 = 1.5;
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
/// For a server that has yet to send a page.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

/// What a connection should ask for.
#[derive(Debug)]
pub enum Task {
    /// One object from this token on, to learn where a page can begin. The object is not used.
    Probe(String),
    Page(Request),
}

#[derive(Debug)]
pub struct Request {
    pub token: String,
    pub limit: u64,
    /// Cancelled once any server has sent the page.
    pub is_read: CancellationToken,
}

struct Page<T> {
    /// How many objects come before it.
    position: u64,
    /// Fixed by the first request, so that all servers send the same page.
    limit: Option<u64>,
    /// The servers that are sending it, and since when.
    readers: Vec<(usize, Instant)>,
    is_read: CancellationToken,
    /// Its objects, and the token of the next page.
    read: Option<(Vec<T>, String)>,
}

pub struct Plan<T> {
    total: u64,
    first: String,
    pages: HashMap<String, Page<T>>,
    probes: Vec<String>,
    /// How long each server's pages have taken.
    times: HashMap<usize, Vec<Duration>>,
}

impl<T> Plan<T> {
    /// For the `total` objects that follow the token `first`.
    pub fn new(first: String, total: u64, probes: Vec<String>) -> Self {
        let mut plan = Self {
            total,
            first: first.clone(),
            pages: HashMap::new(),
            probes,
            times: HashMap::new(),
        };
        plan.add(first, 0);
        plan
    }

    fn add(&mut self, token: String, position: u64) {
        if !token.is_empty() {
            self.pages.entry(token).or_insert_with(|| Page {
                position,
                limit: None,
                readers: Vec::new(),
                is_read: CancellationToken::new(),
                read: None,
            });
        }
    }

    /// `None` if there is nothing for `server` to do at present.
    pub fn next_task(&mut self, server: usize, now: Instant) -> Option<Task> {
        if let Some(token) = self.probes.pop() {
            return Some(Task::Probe(token));
        }
        let patience = self.patience(server);
        let is_late =
            |&(other, since): &(usize, Instant)| other != server && since + patience <= now;
        let open = (self.pages.iter())
            .filter(|(_, page)| page.read.is_none() && page.readers.iter().all(is_late));
        // The pages of one stretch can only be found one by one, so the longest goes first.
        let urgency = |page: &Page<T>| (page.readers.is_empty(), self.stretch_from(page.position));
        let (token, page) = open.max_by_key(|(_, page)| urgency(page))?;
        let (token, stretch) = (token.clone(), self.stretch_from(page.position));
        let page = self.pages.get_mut(&token)?;
        page.readers.push((server, now));
        let even_share = stretch.div_ceil(stretch.div_ceil(MAX_PAGE_OBJECTS));
        Some(Task::Page(Request {
            limit: *page.limit.get_or_insert(even_share),
            is_read: page.is_read.clone(),
            token,
        }))
    }

    /// How many objects lie between `position` and the next known page, or the end.
    fn stretch_from(&self, position: u64) -> u64 {
        let starts = self
            .pages
            .values()
            .map(|it| it.position)
            .chain([self.total]);
        let end = starts.filter(|it| *it > position).min();
        end.map_or(MAX_PAGE_OBJECTS, |end| end - position)
    }

    fn patience(&self, server: usize) -> Duration {
        self.times.get(&server).map_or(FIRST_PATIENCE, |times| {
            let mean = times.iter().sum::<Duration>() / times.len() as u32;
            LEAST_PATIENCE.max(mean.mul_f32(REPEAT_FACTOR))
        })
    }

    /// Notes that `remaining` objects follow the token which a probe has brought.
    pub fn note_probe(&mut self, token: String, remaining: u64) {
        let position = self.total.saturating_sub(remaining);
        let covers = |page: &Page<T>| {
            (page.position..=page.position + page.limit.unwrap_or(0)).contains(&position)
        };
        if remaining > 0 && !self.pages.values().any(covers) {
            self.add(token, position);
        }
    }

    /// Notes the token that a page begins with, so that the next page need not wait for its objects.
    pub fn note_next(&mut self, request: &Request, next: String) {
        self.add(next, self.pages[&request.token].position + request.limit);
    }

    /// Ends a request, with the page's objects and its token if it has succeeded.
    pub fn finish(
        &mut self,
        server: usize,
        request: &Request,
        read: Option<(Vec<T>, String)>,
        now: Instant,
    ) {
        let page = (self.pages.get_mut(&request.token)).expect("pages are never removed");
        let reader = page.readers.extract_if(.., |it| it.0 == server).next();
        if let Some(((_, since), read)) = reader.zip(read) {
            self.times.entry(server).or_default().push(now - since);
            page.read.get_or_insert(read);
            page.is_read.cancel();
        }
    }

    /// All objects in order, once they have been read. Nothing is left to do after that.
    pub fn take_objects(&mut self) -> Option<Vec<T>> {
        let (mut chain, mut token) = (Vec::new(), &self.first);
        while !token.is_empty() {
            // Tokens that lead in a circle never make a list.
            (chain.len() < self.pages.len()).then_some(())?;
            chain.push(token.clone());
            token = &self.pages.get(token)?.read.as_ref()?.1;
        }
        let mut objects = Vec::new();
        for token in chain {
            objects.append(&mut self.pages.get_mut(&token)?.read.as_mut()?.0);
        }
        Some(objects)
    }

    /// How many servers have sent a page.
    pub fn servers_used(&self) -> usize {
        self.times.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TOTAL: u64 = 200_000;

    /// An object is its own position, and so is a token. The server sends `limit` objects at most.
    fn page(token: &str, limit: u64) -> (Vec<u64>, String) {
        let start: u64 = token.parse().unwrap();
        let end = TOTAL.min(start + limit);
        let next = (end < TOTAL).then(|| end.to_string());
        ((start..end).collect(), next.unwrap_or_default())
    }

    fn request(plan: &mut Plan<u64>, server: usize, now: Instant) -> Option<Request> {
        match plan.next_task(server, now)? {
            Task::Page(request) => Some(request),
            Task::Probe(_) => panic!("it was given no probes"),
        }
    }

    fn answer(plan: &mut Plan<u64>, server: usize, request: &Request, limit: u64, now: Instant) {
        let read = page(&request.token, limit);
        plan.note_next(request, read.1.clone());
        plan.finish(server, request, Some(read), now);
    }

    #[test]
    fn probed_stretches_are_read_at_once_and_no_object_twice() {
        let (mut plan, now) = (Plan::new("0".into(), TOTAL, Vec::new()), Instant::now());
        for position in [7, 50_001, 199_999] {
            plan.note_probe(position.to_string(), TOTAL - position);
        }
        let mut requests = Vec::from_iter(std::iter::from_fn(|| request(&mut plan, 0, now)));
        assert_eq!(requests.len(), 4);
        let mut objects_read = 0;
        while let Some(next) = requests.pop().or_else(|| request(&mut plan, 0, now)) {
            objects_read += next.limit;
            answer(&mut plan, 0, &next, next.limit, now);
        }
        assert_eq!(objects_read, TOTAL);
        assert_eq!(plan.take_objects(), Some((0..TOTAL).collect()));
    }

    #[test]
    fn a_silent_servers_page_is_taken_over_by_another_and_its_request_is_cancelled() {
        let (mut plan, now) = (Plan::new("0".into(), TOTAL, Vec::new()), Instant::now());
        let silent = request(&mut plan, 0, now).unwrap();
        assert!(request(&mut plan, 1, now).is_none());
        let later = now + FIRST_PATIENCE;
        assert!(request(&mut plan, 0, later).is_none());
        while let Some(next) = request(&mut plan, 1, later) {
            answer(&mut plan, 1, &next, next.limit, later);
        }
        assert!(silent.is_read.is_cancelled());
        assert_eq!(plan.take_objects(), Some((0..TOTAL).collect()));
    }

    #[test]
    fn wrong_counts_short_pages_and_failures_never_change_the_list() {
        for seed in 0..40 {
            let mut random = StdRng::seed_from_u64(seed);
            let total = random.random_range(1..2 * TOTAL);
            let (mut plan, mut now) = (Plan::new("0".into(), total, Vec::new()), Instant::now());
            let mut open = Vec::new();
            let objects = loop {
                now += Duration::from_millis(random.random_range(0..500));
                if random.random_bool(0.05) {
                    let [position, remaining] = [(); 2].map(|()| random.random_range(0..TOTAL));
                    plan.note_probe(position.to_string(), remaining);
                }
                let server = random.random_range(0..3);
                open.extend(request(&mut plan, server, now).map(|it| (server, it)));
                if !open.is_empty() && random.random_bool(0.7) {
                    let (server, next) = open.swap_remove(random.random_range(0..open.len()));
                    match random.random_range(0..4) {
                        0 => plan.finish(server, &next, None, now),
                        1 => answer(&mut plan, server, &next, next.limit.div_ceil(2), now),
                        _ => answer(&mut plan, server, &next, next.limit, now),
                    }
                }
                if let Some(objects) = plan.take_objects() {
                    break objects;
                }
            };
            assert!(objects.into_iter().eq(0..TOTAL), "seed {seed}");
        }
    }
}
