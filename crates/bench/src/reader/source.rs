//! Lists and watches, over whichever protocol the reader's class uses.

use super::{Item, Outcome, etcd, http, kube};
use crate::objects::{Catalog, Revision, Selector};
use crate::observation::{Answer, Demand};

pub enum Source {
    Kube(Box<http::Client>),
    Etcd(Box<etcd::Client>),
}

pub enum Watch {
    Kube(Box<kube::Watch>),
    Etcd(etcd::Watch),
}

impl Source {
    pub async fn connect(&mut self) -> Outcome<()> {
        match self {
            Self::Kube(client) => client.connect().await,
            Self::Etcd(_) => Ok(()),
        }
    }

    /// The selector as this source answers it: etcd gives objects as they are stored.
    pub fn adapt(&self, catalog: &Catalog, mut selector: Selector) -> Selector {
        if let Self::Etcd(_) = self {
            selector.encoding = catalog.collection(selector).stored;
        }
        selector
    }

    pub fn was_reset(&self) -> bool {
        matches!(self, Self::Kube(client) if client.was_reset())
    }

    pub async fn list(
        &mut self,
        catalog: &Catalog,
        selector: Selector,
        demand: Demand,
        page: u32,
    ) -> Outcome<Answer> {
        let (collection, filter) = (catalog.collection(selector), selector.filter);
        let (revision, contents) = match self {
            Self::Kube(client) => kube::list(client, collection, selector, demand, page).await?,
            Self::Etcd(client) => client.list(collection, filter, demand, page).await?,
        };
        Ok(Answer {
            selector,
            demand,
            revision: Some(revision),
            contents,
        })
    }

    pub async fn download(&mut self, catalog: &Catalog, selector: Selector) -> Outcome<()> {
        match self {
            Self::Kube(client) => {
                kube::download(client, catalog.collection(selector), selector).await
            }
            Self::Etcd(_) => unreachable!("the workload was checked"),
        }
    }

    pub async fn get(
        &mut self,
        catalog: &Catalog,
        selector: Selector,
        demand: Demand,
    ) -> Outcome<Answer> {
        let Self::Kube(client) = self else {
            return self.list(catalog, selector, demand, 1).await;
        };
        let (revision, contents) =
            kube::get(client, catalog.collection(selector), selector).await?;
        Ok(Answer {
            selector,
            demand,
            revision,
            contents,
        })
    }

    /// A watch that begins with the initial state, if the protocol has one.
    pub async fn stream(
        &mut self,
        catalog: &Catalog,
        selector: Selector,
    ) -> Outcome<Option<Watch>> {
        let Self::Kube(client) = self else {
            return Ok(None);
        };
        let watch = kube::Watch::open(client, catalog.collection(selector), selector, None).await?;
        Ok(Some(Watch::Kube(Box::new(watch))))
    }

    pub async fn watch(
        &mut self,
        catalog: &Catalog,
        selector: Selector,
        after: Revision,
    ) -> Outcome<Watch> {
        let (collection, filter) = (catalog.collection(selector), selector.filter);
        Ok(match self {
            Self::Kube(client) => Watch::Kube(Box::new(
                kube::Watch::open(client, collection, selector, Some(after)).await?,
            )),
            Self::Etcd(client) => Watch::Etcd(client.watch(collection, filter, after).await?),
        })
    }
}

impl Watch {
    /// Appends what arrives next. Items appended before an interruption are good.
    pub async fn read(&mut self, items: &mut Vec<Item>) -> Outcome<()> {
        match self {
            Self::Kube(watch) => watch.read(items).await,
            Self::Etcd(watch) => watch.read(items).await,
        }
    }
}
