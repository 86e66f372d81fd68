//! `cluster.json`: what `tidemark up` started, for scripts and for the other subcommands.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidemark_net::SecurityArgs;

pub const DEFAULT_DATA_DIR: &str = "tidemark-data";
pub const FILE_NAME: &str = "cluster.json";
/// Beside it lies the `--limits` of every cache.
pub const LIMITS_FILE_NAME: &str = "limits.toml";

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub stores: Vec<Store>,
    pub caches: Vec<Cache>,
    #[serde(flatten)]
    pub administrator: Option<Credentials>,
}

#[derive(Serialize, Deserialize)]
pub struct Store {
    pub endpoint: String,
    pub data_dir: PathBuf,
    #[serde(flatten)]
    pub process: Process,
}

#[derive(Serialize, Deserialize)]
pub struct Cache {
    pub http: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub edge: bool,
    #[serde(flatten)]
    pub process: Process,
}

#[derive(Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub log: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct Credentials {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Credentials {
    pub fn of(security: SecurityArgs) -> Option<Self> {
        Some(Self {
            ca: security.ca?,
            cert: security.cert?,
            key: security.key?,
        })
    }
}

impl Manifest {
    /// Reads the file, or the one in a data directory.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let path = if path.is_dir() {
            &path.join(FILE_NAME)
        } else {
            path
        };
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The administrator's credentials, as flags.
    pub fn security(&self) -> SecurityArgs {
        let path =
            |pick: fn(&Credentials) -> &PathBuf| self.administrator.as_ref().map(pick).cloned();
        SecurityArgs {
            ca: path(|files| &files.ca),
            cert: path(|files| &files.cert),
            key: path(|files| &files.key),
            ..SecurityArgs::default()
        }
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.stores
            .iter()
            .map(|store| store.endpoint.clone())
            .collect()
    }
}
