//! The one parser of addresses: those to dial, and those to listen on.

use std::fmt;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, bail, ensure};
use http::Uri;

/// Checks the URL by which a server is known to others, and returns it as `scheme://host:port`.
pub fn parse_url(url: &str) -> anyhow::Result<String> {
    let target = Target::parse(url)?;
    ensure!(
        target.secure.is_some(),
        "{url:?} needs http:// or https:// in front"
    );
    Ok(target.to_string())
}

/// Whether only this machine can reach `url`.
pub fn is_loopback_url(url: &str) -> bool {
    Target::parse(url).is_ok_and(|target| target.is_loopback())
}

/// Checks an address to dial. As in etcdctl, one without a scheme uses TLS if there are certificates.
pub fn parse_endpoint(endpoint: &str) -> anyhow::Result<String> {
    Ok(Target::parse(endpoint)?.to_string())
}

/// Where a URL or `HOST:PORT` leads now. With no host, it stands for every address of this machine.
pub fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    Target::parse_listen(text)?.resolve()
}

/// A host and a port.
#[derive(Clone)]
pub(crate) struct Target {
    /// Whether the scheme is `https`. `None` if there is no scheme.
    pub secure: Option<bool>,
    /// Not empty. An IPv6 address is in brackets.
    host: String,
    pub port: u16,
}

impl Target {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        // First, since the other errors quote the address.
        ensure!(
            !text.contains('@'),
            "an address takes no user or password: use a client certificate"
        );
        let malformed = || {
            format!("{text:?} is not of the form http://HOST:PORT, https://HOST:PORT or HOST:PORT")
        };
        ensure!(
            !text.trim().starts_with("unix:") && !text.trim().starts_with("unixs:"),
            "{text:?} is a Unix socket, and only TCP is supported"
        );
        let uri: Uri = text.trim().parse().ok().with_context(malformed)?;
        let secure = match uri.scheme_str() {
            None => None,
            Some("http") => Some(false),
            Some("https") => Some(true),
            Some(_) => bail!(malformed()),
        };
        ensure!(
            matches!(uri.path(), "" | "/") && uri.query().is_none(),
            malformed()
        );
        let authority = uri
            .authority()
            .filter(|authority| !authority.host().is_empty());
        let authority = authority.with_context(malformed)?;
        Ok(Self {
            secure,
            host: authority.host().to_owned(),
            port: authority.port_u16().with_context(|| {
                format!("{text:?} needs a port from 0 to 65535, as in HOST:PORT")
            })?,
        })
    }

    /// Also takes `:PORT`, which Go programs read as every address of the machine.
    pub fn parse_listen(text: &str) -> anyhow::Result<Self> {
        ensure!(
            !text.contains(','),
            "{text:?} is several addresses: give one, such as 0.0.0.0:PORT"
        );
        match text.trim().strip_prefix(':') {
            Some(port) => Self::parse(&format!("0.0.0.0:{port}")),
            None => Self::parse(text),
        }
    }

    /// Supplies the scheme, if there is none.
    pub fn or_secure(mut self, secure: bool) -> Self {
        self.secure.get_or_insert(secure);
        self
    }

    /// The first address that the host has. This blocks.
    pub fn resolve(&self) -> anyhow::Result<SocketAddr> {
        let resolved = (self.bare_host(), self.port).to_socket_addrs();
        let mut resolved = resolved.with_context(|| format!("cannot resolve {}", self.host))?;
        resolved
            .next()
            .with_context(|| format!("{} has no address", self.host))
    }

    pub fn authority(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// The host without the brackets of an IPv6 address.
    pub fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    pub fn is_loopback(&self) -> bool {
        self.host == "localhost"
            || self
                .bare_host()
                .parse()
                .is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = match self.secure {
            None => "",
            Some(false) => "http://",
            Some(true) => "https://",
        };
        write!(formatter, "{scheme}{}", self.authority())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_need_a_scheme_a_host_and_a_port() {
        assert_eq!(parse_url("http://a:1/").unwrap(), "http://a:1");
        assert_eq!(parse_url(" https://[::1]:2").unwrap(), "https://[::1]:2");
        for bad in [
            "",
            "a:1",
            "ftp://a:1",
            "http://a",
            "http://:1",
            "http://a:99999",
            "http://a:1/x",
        ] {
            assert!(parse_url(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn endpoints_are_taken_as_etcdctl_takes_them() {
        for (typed, meant) in [
            ("a:1", "a:1"),
            (" 10.0.0.1:2379\r", "10.0.0.1:2379"),
            ("[::1]:2", "[::1]:2"),
            ("HTTPS://a:1/", "https://a:1"),
        ] {
            assert_eq!(parse_endpoint(typed).unwrap(), meant);
        }
        for (typed, cause) in [
            ("a", "needs a port"),
            ("unix:///run/etcd", "Unix socket"),
            ("https://me:secret@a:1", "no user"),
            ("", "not of the form"),
        ] {
            let error = parse_endpoint(typed).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn addresses_to_listen_on_are_taken_as_go_and_etcd_write_them() {
        for (typed, meant) in [
            (":7400", "0.0.0.0:7400"),
            ("http://127.0.0.1:2379", "127.0.0.1:2379"),
            ("[::]:1", "[::]:1"),
        ] {
            let resolved = Target::parse_listen(typed).unwrap().resolve().unwrap();
            assert_eq!(resolved.to_string(), meant);
        }
        assert!(Target::parse_listen("http://127.0.0.1:1,http://127.0.0.2:1").is_err());
    }

    #[test]
    fn loopback_is_recognised_without_resolving_names() {
        let is_loopback = |url| Target::parse(url).unwrap().is_loopback();
        for url in [
            "http://127.0.0.9:1",
            "https://localhost:1",
            "http://[::1]:1",
        ] {
            assert!(is_loopback(url), "{url}");
        }
        assert!(!is_loopback("http://localhost.example:1"));
    }
}
