//! Finds the process at the end of a caller's connection. Behind a balancer, or after a restart, it need not
//! be the one that the cache's own connections to that address lead to.

use anyhow::{bail, ensure};
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue, StatusCode};

use super::front_proxy::{IdentityHeaders, Link};
use super::process::Process;
use super::startup::Startup;
use super::{Connection, JSON, Lane, Query, Server};

/// Every user may get these. They have a kube-apiserver's release, and the address that it advertises.
const PUBLIC_PAGES: [&str; 2] = ["/version", "/api"];
/// A balancer that picks among three at random misses one this often in a row once in 130 times.
const MAX_DIALS: usize = 12;

/// What a process has told about itself.
enum Clue {
    Process(Process),
    /// Those of [`PUBLIC_PAGES`] that the caller may get, by path.
    Pages(Vec<(&'static str, Bytes)>),
}

impl Server {
    /// As [`Server::origin_on`]. A process that is ready is asked once on each connection.
    pub(super) async fn origin_at(
        &self,
        connection: &Connection,
        startup: Startup,
        token: Option<&HeaderValue>,
    ) -> anyhow::Result<Process> {
        let (link, names) = (
            &mut Link::Shared(self, &connection.sender),
            connection.identity_headers.as_ref(),
        );
        let finding = self.origin_on(link, names, startup, token);
        match startup {
            Startup::Done => (connection.origin.get_or_try_init(|| finding).await).cloned(),
            _ => finding.await,
        }
    }

    /// The process that will answer the next request on `link`, whose caller may have a `token`. The cache's
    /// own connections have reached it too.
    pub(super) async fn origin_on(
        &self,
        link: &mut Link<'_>,
        names: Option<&IdentityHeaders>,
        startup: Startup,
        token: Option<&HeaderValue>,
    ) -> anyhow::Result<Process> {
        let credentials = self.credentials.load_full();
        let is_authenticated = !matches!(startup, Startup::OnlyAddressIsReady(_));
        let clue = match (self.asker(names, None), token) {
            (Some(headers), _) => {
                let answer = link.ask(Process::query(&credentials), headers).await?;
                Clue::Process(Process::of(&credentials, &answer)?)
            }
            (None, Some(token)) if is_authenticated => public_pages(link, token).await?,
            // kube-apiserver would close the connection after the first question.
            (None, _) => Clue::Pages(Vec::new()),
        };
        if let Clue::Process(process) = &clue
            && self.dials_since(process).is_some()
        {
            return Ok(process.clone());
        }
        let mut own = self.connection(Lane::Own).await?;
        for _ in 0..MAX_DIALS {
            // kube-apiserver may shed any connection between two requests.
            if matches!(self.fits(&own, &clue).await, Ok(true)) {
                return Ok((own.process.clone()).expect("our own connections name their process"));
            }
            own = self.new_connection(Lane::Own).await?;
        }
        // A balancer that drains a process keeps its connections.
        self.retire_callers_connections();
        bail!("the cache's own connections lead to other processes")
    }

    /// The pages are got anew each time, since an earlier run of the same kube-apiserver had the same.
    async fn fits(&self, own: &Connection, clue: &Clue) -> anyhow::Result<bool> {
        let pages = match clue {
            Clue::Process(process) => return Ok(own.process.as_ref() == Some(process)),
            Clue::Pages(pages) => pages,
        };
        for (path, page) in pages {
            if self.ask_on(own, Query::get(path, JSON)).await?.body != page {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

async fn public_pages(link: &mut Link<'_>, token: &HeaderValue) -> anyhow::Result<Clue> {
    let mut pages = Vec::new();
    for path in PUBLIC_PAGES {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, token.clone())]);
        let answer = link.ask(Query::get(path, JSON), headers).await?;
        if answer.status != StatusCode::FORBIDDEN {
            let is_ok = answer.status.is_success();
            ensure!(is_ok, "cannot get {path}: {}", answer.complaint());
            pages.push((path, answer.body));
        }
    }
    Ok(Clue::Pages(pages))
}
