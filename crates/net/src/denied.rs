//! The file of names whose certificates are revoked, which is followed as the certificates are.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::Context;
use arc_swap::ArcSwap;
use tokio::sync::Notify;

use crate::Steering;
use crate::monitoring::COUNTERS;
use crate::tls::RELOAD_INTERVAL;

type Names = HashSet<String>;

#[derive(Default)]
pub(crate) struct DeniedNames {
    names: ArcSwap<Names>,
    changed: Notify,
}

impl DeniedNames {
    /// Reads `path` now, and again each second for as long as this is in use.
    pub fn follow(self: &Arc<Self>, path: PathBuf) -> anyhow::Result<()> {
        let first = read(&path)?;
        self.publish(first.clone());
        let weak = Arc::downgrade(self);
        std::thread::Builder::new()
            .name("denied-reload".into())
            .spawn(move || reload(&weak, &path, first))?;
        Ok(())
    }

    pub fn contains(&self, name: &str) -> bool {
        self.names.load().contains(name)
    }

    /// Resets the connections of each name once it is denied. Asking them to close would not do, since
    /// a client may ignore that.
    pub async fn enforce(self: Arc<Self>, port: Steering) {
        loop {
            let changed = self.changed.notified();
            for connection in port.all() {
                if (connection.shared.client.get()).is_some_and(|(it, _)| self.contains(it.name()))
                {
                    connection.abort();
                }
            }
            changed.await;
        }
    }

    fn publish(&self, names: Names) {
        if **self.names.load() != names {
            tracing::info!(count = names.len(), "loaded the denied names");
            COUNTERS.denied_names.set(names.len() as i64);
            self.names.store(names.into());
            self.changed.notify_waiters();
        }
    }
}

fn reload(denied: &Weak<DeniedNames>, path: &Path, mut previous: Names) {
    let mut has_complained = false;
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(denied) = denied.upgrade() else {
            return;
        };
        match read(path) {
            // A file that is being rewritten is empty for a moment, so a name must be missing twice.
            Ok(names) => {
                denied.publish(&names | &previous);
                (previous, has_complained) = (names, false);
            }
            Err(error) if !std::mem::replace(&mut has_complained, true) => {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "keeping the previous denied names"
                );
            }
            Err(_) => {}
        }
    }
}

fn read(path: &Path) -> anyhow::Result<Names> {
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read --denied {}", path.display()))?;
    Ok(parse(&text))
}

/// One name to a line. A `#` at its start, or after a space, begins a comment.
fn parse(text: &str) -> Names {
    let name = |line: &str| {
        let line = format!(" {line}").replace(['\t', '\u{feff}'], " ");
        let name = line.split(" #").next().unwrap_or_default().trim();
        (!name.is_empty()).then(|| name.to_owned())
    };
    text.split(['\r', '\n']).filter_map(name).collect()
}

#[test]
fn the_file_is_read_as_editors_save_it() {
    let text = "\u{feff}system:node:a\r\n\n# stolen\n  Ann Lee\t# left\nb#2 ";
    let expected = ["system:node:a", "Ann Lee", "b#2"].map(String::from);
    assert_eq!(parse(text), expected.into());
}
