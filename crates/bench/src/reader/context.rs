//! What all the readers of one worker share, and where each of them reads.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;

use super::log::Log;
use super::route::{Balancer, Route};
use super::source::Source;
use super::way::Way;
use super::{etcd, http};
use crate::certificates::Authority;
use crate::cluster::Credentials;
use crate::dial::{Dialer, Target};
use crate::floors::Floors;
use crate::link::Setup;
use crate::objects::{Catalog, node_name};
use crate::observation::ReaderId;
use crate::workload::{Class, Dialing, Protocol};

/// Source addresses set aside for each class.
const ADDRESSES_PER_CLASS: u32 = 1 << 20;

/// The number of a client's source address. The programs of a real node share its address.
fn address(id: ReaderId, class: &Class, nodes_per_address: NonZeroU32) -> u32 {
    let agent = id.index / class.watches;
    if class.dialer == Dialing::Go && !class.program.is_empty() {
        agent / nodes_per_address
    } else {
        (u32::from(id.class) + 1) * ADDRESSES_PER_CLASS + agent
    }
}

pub struct Context {
    pub catalog: Catalog,
    pub floors: Floors,
    frugal_dialer: Dialer,
    go_dialer: Dialer,
    /// `None` without TLS. An error matters only to clients that need a certificate of their own.
    authority: Option<Result<Authority>>,
    stores: Arc<Balancer>,
    http: Arc<Balancer>,
    etcd: Arc<Balancer>,
    real_balancers: Vec<Arc<Balancer>>,
    nodes_per_address: NonZeroU32,
    /// Of the clients that speak HTTP/2, by program and number.
    ways: Mutex<HashMap<(String, u32), Arc<Way>>>,
}

impl Context {
    pub async fn new(setup: Setup, credentials: Option<&Path>, floors: Floors) -> Result<Self> {
        let balanced = async |urls| anyhow::Ok(Balancer::new(Target::resolve_all(urls).await?));
        let real_balancers = Target::resolve_all(&setup.endpoints.balancers).await?;
        let files = credentials.map(Credentials::read).transpose()?;
        let http = balanced(&setup.endpoints.http).await?;
        if setup.asks_for_weights {
            http.keep_asking_for_weights();
        }
        Ok(Self {
            catalog: setup.catalog,
            floors,
            frugal_dialer: Dialer::like(Dialing::Frugal, credentials)?,
            go_dialer: Dialer::like(Dialing::Go, credentials)?,
            authority: files.and_then(|files| Some(Authority::open(&files.ca?))),
            stores: balanced(&setup.endpoints.stores).await?,
            http,
            etcd: balanced(&setup.endpoints.etcd).await?,
            real_balancers: real_balancers.into_iter().map(Balancer::real).collect(),
            nodes_per_address: setup.nodes_per_address,
            ways: Mutex::default(),
        })
    }

    pub(super) fn source(&self, id: ReaderId, class: &Arc<Class>, log: Arc<Log>) -> Result<Source> {
        let agent = id.index / class.watches;
        let address = address(id, class, self.nodes_per_address);
        let route = |servers: &Arc<Balancer>| {
            let mut route = Route::new(servers.clone(), address);
            if class.one_cache {
                route.keep_to_first();
            }
            route
        };
        // A cluster without caches is read at its stores.
        let etcd_servers = match class.protocol {
            _ if self.http.is_empty() => Some(&self.stores),
            Protocol::Store => Some(&self.stores),
            Protocol::Etcd => Some(&self.etcd),
            Protocol::Http1 | Protocol::Http2 => None,
        };
        if let Some(servers) = etcd_servers {
            let client = etcd::Client::new(self.frugal_dialer.clone(), route(servers), log);
            return Ok(Source::Etcd(Box::new(client)));
        }
        let servers = match self.real_balancers.len() {
            count if count == 0 || class.one_cache => &self.http,
            // Several balancers stand for one, which sees all the dials of an address.
            count => &self.real_balancers[(address % ADDRESSES_PER_CLASS) as usize % count],
        };
        let new_way = || anyhow::Ok(Way::new(self.dialer(class, agent)?, route(servers)));
        let way = match class.protocol {
            Protocol::Http2 => {
                let client = (class.program.clone(), agent);
                let known = self.ways.lock().get(&client).cloned();
                let way = known.map_or_else(new_way, Ok)?;
                self.ways.lock().entry(client).or_insert(way).clone()
            }
            _ => new_way()?,
        };
        let client = http::Client::new(way, class.clone(), log);
        Ok(Source::Kube(Box::new(client)))
    }

    fn dialer(&self, class: &Class, agent: u32) -> Result<Dialer> {
        let dialer = match class.dialer {
            Dialing::Frugal => &self.frugal_dialer,
            Dialing::Go => &self.go_dialer,
        };
        match self.authority.as_ref().filter(|_| class.own_certificate) {
            None => Ok(dialer.clone()),
            Some(Ok(authority)) => dialer.for_node(
                authority,
                &format!("{}{}", class.name_prefix, node_name(agent)),
            ),
            Some(Err(error)) => Err(anyhow!("own_certificate needs the authority: {error:#}")),
        }
    }
}

#[test]
fn nodes_share_an_address_with_all_their_programs_and_other_clients_keep_their_own() {
    let set = ["nodes_per_address=8".into()];
    let workload = crate::workload::load("real-nodes", &set, 1.0).unwrap();
    let addresses = |name: &str| {
        let class = &workload.phases[0].readers[name];
        let ids = (0..class.readers()).map(|index| ReaderId { class: 0, index });
        let each = ids.map(|id| address(id, class, workload.nodes_per_address));
        std::collections::BTreeSet::from_iter(each)
    };
    assert_eq!(addresses("agents").len(), 1000);
    assert_eq!(addresses("secrets"), addresses("agents"));
    assert_eq!(addresses("slices"), addresses("agents"));
    assert_eq!(addresses("controllers").len(), 4);
    assert!(addresses("controllers").is_disjoint(&addresses("agents")));
}
