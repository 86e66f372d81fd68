//! The rule that a port is on loopback, behind client certificates, or declared insecure.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};

use crate::address::Target;
use crate::tls::{Files, Pin, Tls};
use crate::{Dialer, Listener, accept, inherited};

const NEEDS_ALL_THREE: &str = "TLS needs all three of --ca, --cert and --key";

/// The flags that every server and client shares.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Security", about = None, long_about = None)]
pub struct SecurityArgs {
    /// PEM bundle of the authorities that sign both servers and clients
    #[arg(long, alias = "cacert", value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// PEM certificate to present; the three files are reloaded when they change
    #[arg(long, value_name = "FILE")]
    pub cert: Option<PathBuf>,
    /// PEM private key of that certificate
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// Allow plain text beyond loopback, where anyone who can connect is an administrator
    // It spares the certificates, and the handshakes that are over a third of a restarted cache's work.
    // It is off because nobody is then authenticated. Turn it on only for a trial or a benchmark on a
    // private network. See journal/safe-defaults.md, and journal/shared-past.md for that share.
    #[arg(long)]
    pub insecure: bool,
    /// Local address of outgoing connections, for firewalls that go by it
    #[arg(long, value_name = "IP")]
    pub source_address: Option<IpAddr>,
}

/// The flag with which a server revokes certificates.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Security", about = None, long_about = None)]
pub struct DeniedArgs {
    /// Certificate names to shut out, one to a line, such as system:node:worker-1. It is read again each second
    // It revokes one certificate without replacing the CA. It is off because only the operator knows where
    // the file is. Turn it on, even with an empty file, so that a revocation needs no restart. See
    // journal/write-permissions.md.
    #[arg(long, value_name = "FILE")]
    pub denied: Option<PathBuf>,
}

impl SecurityArgs {
    /// The arguments that give another process these certificates.
    pub fn flags(&self) -> Vec<String> {
        let files = [
            ("--ca", &self.ca),
            ("--cert", &self.cert),
            ("--key", &self.key),
        ];
        let given = files.into_iter().filter_map(|(flag, path)| {
            Some([flag.to_owned(), path.as_ref()?.display().to_string()])
        });
        given.flatten().collect()
    }

    /// Reads the certificates, if any, and keeps following their files.
    pub fn load(&self) -> anyhow::Result<Security> {
        ensure!(self.ca.is_some() == self.cert.is_some(), NEEDS_ALL_THREE);
        self.load_for_dialing()
    }

    /// As [`Self::load`], but an authority alone will do: the process then presents no certificate.
    pub fn load_for_dialing(&self) -> anyhow::Result<Security> {
        let tls = match (self.ca.clone(), self.cert.clone(), self.key.clone()) {
            (None, None, None) => None,
            (Some(ca), Some(cert), Some(key)) => Some(Tls::follow(Files {
                ca,
                own: Some([cert, key]),
            })?),
            (Some(ca), None, None) => Some(Tls::follow(Files { ca, own: None })?),
            _ => bail!(NEEDS_ALL_THREE),
        };
        Ok(Security {
            tls,
            insecure: self.insecure,
            source_address: self.source_address,
            pin: None,
        })
    }
}

/// A process's credentials. The default is plain text on loopback.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) tls: Option<Arc<Tls>>,
    pub(crate) insecure: bool,
    pub(crate) source_address: Option<IpAddr>,
    pub(crate) pin: Option<Pin>,
}

impl Security {
    /// Shuts the names in that file out of every port, dials none of them, and keeps following the file.
    pub fn deny(&self, args: &DeniedArgs) -> anyhow::Result<()> {
        match (&args.denied, &self.tls) {
            (None, _) => Ok(()),
            (Some(_), None) => {
                bail!("--denied needs --ca, --cert and --key: without TLS no client has a name")
            }
            (Some(path), Some(tls)) => tls.denied.follow(path.clone()),
        }
    }

    /// Starts listening, on [inherited sockets](crate::inherit_sockets) if there are any for this
    /// address. Connections queue from now on. Bind every port before [serving](crate::serve) any.
    pub fn bind(&self, address: impl ToString) -> anyhow::Result<Listener> {
        let target =
            Target::parse_listen(&address.to_string()).context("bad address to listen on")?;
        match (target.secure, &self.tls) {
            (Some(true), None) => bail!("listening on {target} needs --ca, --cert and --key"),
            (Some(false), Some(_)) => {
                bail!("cannot listen on {target}: with certificates, every port uses TLS")
            }
            (_, Some(tls)) => ensure!(tls.serving().is_some(), NEEDS_ALL_THREE),
            (_, None) => {}
        }
        let address = target.resolve()?;
        for inherited in inherited::addresses_with(address.port()) {
            self.check_exposure(inherited)?;
        }
        let mut queues = inherited::claim(address);
        if queues.is_empty() {
            self.check_exposure(address)?;
            let opened = accept::open_queues(address)
                .with_context(|| format!("cannot listen on {address}"))?;
            queues.extend(opened.into_iter().map(accept::Queue::Tcp));
        }
        queues.extend(inherited::claim_paths());
        Ok(Listener::new(queues, self.tls.clone(), self.insecure)?)
    }

    fn check_exposure(&self, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().to_canonical().is_loopback() || self.tls.is_some() || self.insecure,
            "refusing to listen on {address} without TLS: give --ca, --cert and --key (see `tidemark certs`), or --insecure"
        );
        Ok(())
    }

    /// Makes connections that present these credentials.
    pub fn dialer(&self) -> Dialer {
        Dialer::over_tcp(self.clone())
    }

    /// The scheme of this process's own URLs: `https` or `http`.
    pub fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }
}
