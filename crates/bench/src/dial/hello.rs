//! What a client offers in its TLS hello.

use rustls::client::{KeyShareSelection, KeyShareSelector};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{ActiveKeyExchange, CryptoProvider, SupportedKxGroup};
use rustls::{Error, NamedGroup};

use crate::workload::Dialing;

/// Those of Go 1.26, in its order. Even those without a key in the hello matter, since a server
/// that prefers one of them asks for a second hello.
static GO_KEY_EXCHANGES: [&dyn SupportedKxGroup; 7] = [
    kx_group::X25519MLKEM768,
    kx_group::SECP256R1MLKEM768,
    &OnlyOffered(NamedGroup::secp384r1MLKEM1024),
    kx_group::X25519,
    kx_group::SECP256R1,
    kx_group::SECP384R1,
    &OnlyOffered(NamedGroup::secp521r1),
];

/// A key exchange that Go has and rustls lacks. A server that asks for it fails the run.
#[derive(Debug)]
struct OnlyOffered(NamedGroup);

impl SupportedKxGroup for OnlyOffered {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let why = format!("the server asked for a second hello with {:?}", self.0);
        Err(Error::General(why))
    }

    fn name(&self) -> NamedGroup {
        self.0
    }
}

/// Sends keys for X25519MLKEM768 and X25519, if they are offered.
#[derive(Debug)]
pub struct X25519Keys;

impl KeyShareSelector for X25519Keys {
    fn select_key_shares(
        &self,
        _hint: Option<usize>,
        offered: &[&'static dyn SupportedKxGroup],
    ) -> KeyShareSelection {
        [NamedGroup::X25519MLKEM768, NamedGroup::X25519]
            .iter()
            .filter_map(|name| offered.iter().position(|group| group.name() == *name))
            .fold(KeyShareSelection::new(), KeyShareSelection::with)
    }
}

pub fn provider(dialing: Dialing) -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    match dialing {
        Dialing::Frugal => provider.kx_groups = vec![kx_group::X25519],
        Dialing::Go => {
            provider.kx_groups = GO_KEY_EXCHANGES.into();
            let suites = &mut provider.cipher_suites;
            suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
        }
    }
    provider
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dial::Dialer;

    #[test]
    fn a_real_node_offers_what_go_does_with_two_keys() {
        let config = Dialer::like(Dialing::Go, None).unwrap().http2;
        let name = "10.0.0.10".try_into().unwrap();
        let (mut client, mut sent) = (rustls::ClientConnection::new(config, name).unwrap(), vec![]);
        client.write_tls(&mut sent).unwrap();
        let mut acceptor = rustls::server::Acceptor::default();
        acceptor.read_tls(&mut &sent[..]).unwrap();
        let accepted = acceptor.accept().ok().flatten().unwrap();
        let hello = accepted.client_hello();
        let groups = hello.named_groups().unwrap().iter();
        assert_eq!(
            Vec::from_iter(groups.map(|group| u16::from(*group))),
            [0x11ec, 0x11eb, 0x11ed, 0x1d, 0x17, 0x18, 0x19]
        );
        assert_eq!(u16::from(hello.cipher_suites()[0]), 0x1301);
        // A key share is its group, its length and its key: 1,216 bytes, and 32 for X25519.
        let first = sent
            .array_windows()
            .position(|it| *it == [0x11, 0xec, 4, 0xc0]);
        assert_eq!(sent[first.unwrap() + 4 + 1216..][..4], [0, 0x1d, 0, 32]);
    }
}
