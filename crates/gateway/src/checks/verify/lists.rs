//! Compares a resource's list at one revision, a page at a time.

use std::time::Duration;

use http::{Response, StatusCode};
use hyper::body::Incoming;
use tokio::time::{Instant, sleep};

use super::pairing::{Difference, Item, Pairing, Side};
use super::subject::{Failure, Subject, at};
use crate::Version;
use crate::checks::client::{Client, status_of};
use crate::kinds::Wire;

/// As kubectl's.
const PAGE_OBJECTS: usize = 500;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A list begins again if its revision expires before its last page.
const MAX_ATTEMPTS: usize = 3;

/// The objects of a page, and the query for the next one if there is any.
pub struct Page {
    pub revision: i64,
    items: Vec<Version>,
    next: Option<String>,
    remaining: u64,
}

/// One cache's way through the list.
struct Reading<'a> {
    cache: &'a Client,
    pairing: Pairing,
    next: Option<String>,
    /// The revision of a consistent list that began after kube-apiserver's did.
    fresh_at: i64,
}

/// Returns how many objects the list has, which every cache gave alike.
pub async fn compare(subject: &Subject<'_>) -> Result<u64, Failure> {
    for _ in 1..MAX_ATTEMPTS {
        match compare_once(subject).await {
            Err(Failure::Unverified(why)) if status_of(&why) == Some(StatusCode::GONE) => {}
            outcome => return outcome,
        }
    }
    compare_once(subject).await
}

async fn compare_once(subject: &Subject<'_>) -> Result<u64, Failure> {
    let read = async |query: &str| {
        let began = Instant::now();
        let page = Page::read(subject.apiserver, subject.ask_apiserver(query).await?).await?;
        // kube-apiserver works for us half of the time at most, and less while it is slow.
        sleep(began.elapsed()).await;
        anyhow::Ok(page)
    };
    let mut page = read(&format!("limit={PAGE_OBJECTS}")).await?;
    let mut readings = Vec::new();
    for &cache in &subject.caches {
        let fresh = Page::read(cache, subject.ask_cache(cache, "limit=1").await?).await?;
        let exact = format!(
            "resourceVersionMatch=Exact&resourceVersion={}",
            page.revision
        );
        readings.push(Reading {
            cache,
            pairing: Pairing::default(),
            next: Some(format!("limit={PAGE_OBJECTS}&{exact}")),
            fresh_at: fresh.revision,
        });
    }
    let (mut count, mut told) = (0, Instant::now());
    loop {
        for reading in &mut readings {
            reading.match_page(subject, &page).await?;
        }
        count += page.items.len() as u64;
        let Some(next) = &page.next else {
            return Ok(count);
        };
        if told.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("{subject}: {count} of {} objects", count + page.remaining);
            told = Instant::now();
        }
        page = read(next).await?;
    }
}

impl Reading<'_> {
    /// Reads as far as kube-apiserver's `page` goes. A cache's pages may end elsewhere.
    async fn match_page(&mut self, subject: &Subject<'_>, page: &Page) -> Result<(), Failure> {
        let (cache, pairing) = (self.cache, &mut self.pairing);
        for version in &page.items {
            let item = Item::new(version.clone(), false);
            if version.revision > self.fresh_at {
                let stale = format!("a consistent list was at revision {}", self.fresh_at);
                let why = format!("{stale}, after kube-apiserver had {item}");
                return Err(at(&cache.url)(Difference(why)));
            }
            pairing.add(Side::ApiServer, item).map_err(at(&cache.url))?;
        }
        if page.next.is_none() {
            (pairing.complete(Side::ApiServer, i64::MAX)).map_err(at(&cache.url))?;
        }
        let is_behind = |it: &Pairing| matches!(it.first_unmatched(), Some((Side::ApiServer, _)));
        while let Some(query) = (self.next).take_if(|_| page.next.is_none() || is_behind(pairing)) {
            let own = Page::read(cache, subject.ask_cache(cache, &query).await?).await?;
            for version in own.items {
                (pairing.add(Side::Cache, Item::new(version, false))).map_err(at(&cache.url))?;
            }
            self.next = own.next;
        }
        if self.next.is_none() {
            pairing
                .complete(Side::Cache, i64::MAX)
                .map_err(at(&cache.url))?;
        }
        Ok(())
    }
}

impl Page {
    pub async fn read(server: &Client, response: Response<Incoming>) -> anyhow::Result<Self> {
        let reading = async {
            let page = Wire::new(response).page().await?;
            let token = String::from_iter(form_urlencoded::byte_serialize(page.token.as_bytes()));
            Ok(Self {
                revision: page.revision,
                next: (!token.is_empty()).then(|| format!("limit={PAGE_OBJECTS}&continue={token}")),
                remaining: page.remaining,
                items: page.items().await?,
            })
        };
        server.in_time(reading).await
    }
}
