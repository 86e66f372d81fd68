//! `cluster.json`: where a cluster's processes are, and how to start each again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Cluster {
    pub stores: Vec<Node>,
    #[serde(default)]
    pub caches: Vec<Node>,
    /// From `--balancer`.
    #[serde(skip)]
    pub balancers: Vec<String>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Node {
    pub name: String,
    /// A store's one address, or a cache's HTTP one.
    #[serde(alias = "endpoint", alias = "http")]
    pub url: String,
    /// A cache's etcd side.
    pub etcd: Option<String>,
    /// Whether a cache is an edge.
    #[serde(default)]
    pub edge: bool,
    /// Absent for a process on another machine, which can only be observed.
    pub pid: Option<i32>,
    #[serde(default)]
    pub argv: Vec<String>,
}

/// How to be let in. Every process reads these from a file of its own; they never cross the link.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Credentials {
    pub ca: Option<PathBuf>,
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
    pub token: Option<String>,
}

impl Credentials {
    /// Relative paths begin at the file's directory, so that it can be copied to other machines.
    pub fn read(file: &Path) -> Result<Self> {
        let mut credentials: Self = read_json(file)?;
        let Self { ca, cert, key, .. } = &mut credentials;
        for path in [ca, cert, key].into_iter().flatten() {
            *path = file.with_file_name("").join(&path);
        }
        Ok(credentials)
    }
}

/// Where readers connect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoints {
    pub stores: Vec<String>,
    pub http: Vec<String>,
    pub etcd: Vec<String>,
    /// If there are any, HTTP clients go through them.
    pub balancers: Vec<String>,
}

impl Cluster {
    /// Where there are edges, HTTP clients go only to them.
    pub fn endpoints(&self) -> Endpoints {
        let has_edges = self.caches.iter().any(|cache| cache.edge);
        let serving = self.caches.iter().filter(|cache| cache.edge == has_edges);
        Endpoints {
            balancers: self.balancers.clone(),
            stores: self.stores.iter().map(|store| store.url.clone()).collect(),
            http: serving.map(|cache| cache.url.clone()).collect(),
            etcd: self
                .caches
                .iter()
                .filter_map(|cache| cache.etcd.clone())
                .collect(),
        }
    }
}

pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    serde_json::from_slice(&text).with_context(|| format!("parsing {}", path.display()))
}
