//! The file of names whose certificates are revoked, which is followed as the certificates are.

use std::collections::HashSet;
use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use anyhow::Context as _;
use arc_swap::ArcSwap;
use encoding_rs::{UTF_8, WINDOWS_1252};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::monitoring::COUNTERS;
use crate::tls::RELOAD_INTERVAL;
use crate::{Io, Steering};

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
                if (connection.shared.client.get())
                    .is_some_and(|it| self.contains(it.caller.name()))
                {
                    connection.abort();
                }
            }
            changed.await;
        }
    }

    /// Wraps a connection to the server called `name`, so that it breaks if that is or becomes denied.
    pub fn guard(self: &Arc<Self>, name: &str, io: impl Io) -> Box<dyn Io> {
        let (denied, name) = (self.clone(), name.to_owned());
        Box::new(Guarded { io, denied, name })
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

struct Guarded<T> {
    io: T,
    denied: Arc<DeniedNames>,
    name: String,
}

impl<T: Io> Guarded<T> {
    fn unless_denied(&mut self) -> io::Result<Pin<&mut T>> {
        match self.denied.contains(&self.name) {
            true => Err(io::Error::other(format!(
                "the server's name, {}, is in --denied",
                self.name
            ))),
            false => Ok(Pin::new(&mut self.io)),
        }
    }
}

impl<T: Io> AsyncRead for Guarded<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.unless_denied()?.poll_read(cx, buffer)
    }
}

impl<T: Io> AsyncWrite for Guarded<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.unless_denied()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.unless_denied()?.poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_denied()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.unless_denied()?.poll_shutdown(cx)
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
    let bytes = std::fs::read(path);
    let bytes = bytes.with_context(|| format!("cannot read --denied {}", path.display()))?;
    Ok(parse(&decode(&bytes)))
}

/// Each line may come from another terminal, and no line's encoding may cost another its effect.
fn decode(bytes: &[u8]) -> String {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = bytes {
        return UTF_8.decode(bytes).0.into_owned();
    }
    let decode_line =
        |line| str::from_utf8(line).map_or_else(|_| WINDOWS_1252.decode(line).0, Into::into);
    bytes
        .split_inclusive(|&it| it == b'\n')
        .map(decode_line)
        .collect()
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
