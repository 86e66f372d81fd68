//! Certificates and keys as other tools make them, and clients that bring none.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Extension;
use axum::routing::get;
use prometheus_client::registry::Registry;
use rcgen::{
    BasicConstraints, CertificateParams, CustomExtension, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, SupportedProtocolVersion};
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{
    Authorities, Chain, Io, Listener, Peer, PemFile, SecurityArgs, monitoring, serve,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

/// A server whose authority `openssl ecparam -genkey` made.
struct Server {
    address: String,
    authority: Authority,
    directory: tempfile::TempDir,
}

impl Server {
    fn start(adjust: fn(Listener) -> Listener) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for name in ["ca.crt", "ca.key"] {
            std::fs::copy(fixture(name), directory.path().join(name)).unwrap();
        }
        let authority = Authority::open_or_create(directory.path()).unwrap();
        let own = authority.issue(&Subject::store("server", &["127.0.0.1".to_owned()]));
        let listener = adjust(own.unwrap().load().unwrap().bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().to_string();
        let who = async |Extension(Peer {
                             caller,
                             certificate,
                             ..
                         }): Extension<Peer>| {
            let authorities = PemFile::read(&fixture("ca.crt")).unwrap().authorities();
            let judge = |chain: Arc<Chain>| authorities.unwrap().vouch_for(&chain, UnixTime::now());
            let shown = match certificate.map(judge) {
                None => "absent".into(),
                Some(Ok(())) => "trusted".into(),
                Some(Err(reason)) => format!("{reason:?}"),
            };
            format!(
                "{} secrets={} {shown}",
                caller.name(),
                caller.may_read_secrets()
            )
        };
        let routes =
            monitoring::routes(Registry::default(), async || Ok(())).route("/who", get(who));
        tokio::spawn(serve(listener, routes, CancellationToken::new()));
        Self {
            address,
            authority,
            directory,
        }
    }

    /// Asks as our own client does, with no scheme in the address.
    async fn ask(&self, client: SecurityArgs, path: &str) -> String {
        exchange(
            client
                .load_for_dialing()
                .unwrap()
                .connect(&self.address)
                .await
                .unwrap(),
            path,
        )
        .await
    }

    /// Asks `/who` with any certificate and any key, whether or not they belong together.
    async fn who(
        &self,
        cert: &str,
        key: &Path,
        version: &'static SupportedProtocolVersion,
    ) -> String {
        let mut roots = RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_file(fixture("ca.crt")).unwrap())
            .unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(
            rustls::crypto::aws_lc_rs::default_provider(),
        ))
        .with_protocol_versions(&[version])
        .unwrap();
        let key = PrivateKeyDer::from_pem_file(key).unwrap();
        let signer = builder
            .crypto_provider()
            .key_provider
            .load_private_key(key)
            .unwrap();
        let chain = vec![CertificateDer::from_pem_file(fixture(cert)).unwrap()];
        let own = SingleCertAndKey::from(CertifiedKey::new(chain, signer));
        let config = builder
            .with_root_certificates(roots)
            .with_client_cert_resolver(Arc::new(own));
        let socket = tokio::net::TcpStream::connect(&self.address).await.unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        match connector
            .connect("127.0.0.1".try_into().unwrap(), socket)
            .await
        {
            Ok(stream) => exchange(stream, "/who").await,
            Err(error) => error.to_string(),
        }
    }
}

/// The answer, or the error in its place.
async fn exchange(mut io: impl Io, path: &str) -> String {
    let request = format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    io.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    let outcome = io.read_to_string(&mut answer).await;
    outcome.map_or_else(|error| error.to_string(), |_| answer)
}

fn client(cert: &str) -> SecurityArgs {
    SecurityArgs {
        cert: Some(fixture(cert)),
        key: Some(fixture("client.key")),
        ..without_certificate()
    }
}

fn without_certificate() -> SecurityArgs {
    SecurityArgs {
        ca: Some(fixture("ca.crt")),
        ..Default::default()
    }
}

#[tokio::test]
async fn certificates_that_etcd_accepts_are_accepted_from_the_holder_of_the_key() {
    let server = Server::start(|listener| listener);
    for (cert, name) in [
        ("version-1.crt", "old"),
        ("authority.crt", "marked"),
        ("nameless.crt", "O=system:masters"),
    ] {
        let expected = format!("\r\n{name} secrets=true trusted");
        assert!(server.ask(client(cert), "/who").await.ends_with(&expected));
        for version in [&TLS12, &TLS13] {
            let answer = server.who(cert, &fixture("client.key"), version).await;
            assert!(answer.ends_with(&expected), "{cert} {version:?}: {answer}");
            let other_key = server.directory.path().join("server.key");
            let answer = server.who(cert, &other_key, version).await;
            assert!(answer.contains("alert"), "{cert} {version:?}: {answer}");
        }
    }
}

#[tokio::test]
async fn an_untrusted_certificate_gets_an_alert_or_on_an_open_port_no_rights() {
    let (strict, open) = (
        Server::start(|listener| listener),
        Server::start(Listener::open_to_all),
    );
    for (cert, alert, reason) in [
        ("version-1-expired.crt", "CertificateExpired", "Expired"),
        ("version-1-forged.crt", "UnknownCA", "UnknownIssuer"),
        (
            "authority-for-servers.crt",
            "UnsupportedCertificate",
            "InvalidPurpose",
        ),
    ] {
        for version in [&TLS12, &TLS13] {
            let answer = strict.who(cert, &fixture("client.key"), version).await;
            assert!(answer.contains(alert), "{cert}: {answer}");
            let answer = open.who(cert, &fixture("client.key"), version).await;
            assert!(
                answer.contains("system:anonymous secrets=false") && answer.contains(reason),
                "{cert}: {answer}"
            );
        }
    }
    assert!(
        open.ask(client("version-1.crt"), "/who")
            .await
            .ends_with("old secrets=true trusted")
    );
    assert!(
        open.ask(without_certificate(), "/who")
            .await
            .ends_with("system:anonymous secrets=false absent")
    );
}

#[tokio::test]
async fn a_client_without_a_certificate_gets_health_checks_and_nothing_else() {
    let server = Server::start(|listener| listener);
    for path in ["/livez", "/readyz", "/healthz", "/readyz?verbose"] {
        let answer = server.ask(without_certificate(), path).await;
        assert!(answer.starts_with("HTTP/1.1 200"), "{path}: {answer}");
    }
    for path in ["/who", "/metrics", "/readyz/../who", "/"] {
        let answer = server.ask(without_certificate(), path).await;
        assert!(
            answer.starts_with("HTTP/1.1 401") && answer.contains("client certificate"),
            "{path}: {answer}"
        );
    }
    let error = without_certificate()
        .load_for_dialing()
        .unwrap()
        .bind("127.0.0.1:0")
        .err()
        .unwrap();
    assert!(error.to_string().contains("all three"), "{error}");
}

#[tokio::test]
async fn the_certificate_that_kubeadm_gives_kube_apiserver_may_read_secrets() {
    let server = Server::start(|listener| listener);
    for (name, secrets) in [
        ("kube-apiserver-etcd-client", true),
        ("kube-etcd-healthcheck-client", false),
    ] {
        let client = server.authority.issue(&Subject::client(name, &[])).unwrap();
        assert!(
            server
                .ask(client, "/who")
                .await
                .contains(&format!("{name} secrets={secrets}"))
        );
    }
}

#[tokio::test]
async fn pem_is_read_however_it_was_saved_or_pasted() {
    let server = Server::start(|listener| listener);
    let text = |name| std::fs::read_to_string(fixture(name)).unwrap();
    let (cert, key) = (text("version-1.crt"), text("client.key"));
    for (form, pem) in [
        ("key first", format!("{key}{cert}")),
        ("byte order mark", format!("\u{feff}{cert}{key}")),
        ("Windows", format!("{cert}{key}").replace('\n', "\r\n")),
        ("indented", format!("{cert}{key}").replace('\n', "\n    ")),
        (
            "double-spaced",
            format!("{cert}{key}").replace('\n', "\n\n"),
        ),
        (
            "a comment that quotes a line",
            format!("# Each begins with -----BEGIN CERTIFICATE-----\n{cert}{key}"),
        ),
        ("no last newlines", format!("{}{}", cert.trim(), key.trim())),
        (
            "text between",
            format!("Bag Attributes\n    localKeyID: 01\n{cert}subject=x\n{key}"),
        ),
    ] {
        let path = server.directory.path().join("both.pem");
        std::fs::write(&path, pem).unwrap();
        let both = SecurityArgs {
            cert: Some(path.clone()),
            key: Some(path),
            ..without_certificate()
        };
        assert!(
            server.ask(both, "/who").await.ends_with("trusted"),
            "{form}"
        );
    }
}

#[test]
fn a_certificate_that_is_commented_out_does_not_count() {
    let text = |name| std::fs::read_to_string(fixture(name)).unwrap();
    let read = |text: String| PemFile::new("bundle".into(), text.into()).certificates();
    let (kept, dropped) = (text("ca.crt"), text("version-1.crt"));
    let every_line: String = dropped.lines().map(|it| format!("# {it}\n")).collect();
    for comment in [format!("#{dropped}"), format!("// {dropped}"), every_line] {
        for bundle in [format!("{kept}{comment}"), format!("{comment}{kept}")] {
            assert_eq!(read(bundle).unwrap(), read(kept.clone()).unwrap());
        }
    }
}

#[test]
fn an_unusable_key_is_refused_by_file_and_cause() {
    for (name, cause) in [
        ("encrypted.key", "passphrase"),
        ("ca.key", "is not the key of"),
        ("ca.crt", "no private key"),
        ("make", "holds no PEM"),
        ("missing.key", "cannot read"),
    ] {
        let flags = SecurityArgs {
            key: Some(fixture(name)),
            ..client("version-1.crt")
        };
        let error = flags.load().err().unwrap().to_string();
        assert!(error.contains(name) && error.contains(cause), "{error}");
    }
}

/// Whoever holds a listed certificate that is no authority's must not be able to pose as a server.
#[tokio::test]
async fn a_server_is_trusted_only_if_its_signer_may_sign_for_servers() {
    let authority = IsCa::Ca(BasicConstraints::Unconstrained);
    for (is_ca, usage, expires, is_trusted) in [
        (authority, ExtendedKeyUsagePurpose::ServerAuth, 4000, true),
        (authority, ExtendedKeyUsagePurpose::ServerAuth, 2000, false),
        (authority, ExtendedKeyUsagePurpose::ClientAuth, 4000, false),
        (
            IsCa::ExplicitNoCa,
            ExtendedKeyUsagePurpose::ServerAuth,
            4000,
            false,
        ),
    ] {
        let case = format!("{is_ca:?} {usage:?} {expires}");
        let mut root = CertificateParams::default();
        (root.is_ca, root.extended_key_usages) = (is_ca, vec![usage]);
        root.not_after = rcgen::date_time_ymd(expires, 1, 1);
        let leaf = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let connected = dial(root, leaf, "127.0.0.1").await;
        assert_eq!(connected.is_ok(), is_trusted, "{case}");
    }
}

/// Dials a server that shows `leaf`, and takes it for `host`.
async fn dial(root: CertificateParams, leaf: CertificateParams, host: &str) -> anyhow::Result<()> {
    let directory = tempfile::tempdir().unwrap();
    let save = |name: &str, pem: String| {
        std::fs::write(directory.path().join(name), pem).unwrap();
        Some(directory.path().join(name))
    };
    let [root_key, key] = [(); 2].map(|()| KeyPair::generate().unwrap());
    let ca = save("ca.crt", root.self_signed(&root_key).unwrap().pem());
    let leaf = leaf.signed_by(&key, &Issuer::new(root, root_key)).unwrap();
    let authorities = Arc::new(PemFile::read(ca.as_ref().unwrap())?.authorities()?);
    let server = SecurityArgs {
        ca,
        cert: save("server.crt", leaf.pem()),
        key: save("server.key", key.serialize_pem()),
        ..Default::default()
    };
    let listener = server.load().unwrap().bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr();
    tokio::spawn(serve(
        listener,
        axum::Router::new(),
        CancellationToken::new(),
    ));
    for version in [&TLS12, &TLS13] {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config =
            ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version])?;
        let config = authorities.trusted_by(config).with_no_client_auth();
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        connector
            .connect(host.to_owned().try_into().unwrap(), socket)
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_server_with_a_critical_policy_is_trusted_under_its_own_names_and_no_others() {
    let mut root = CertificateParams::default();
    root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let names = [
        "10.0.0.1",
        "::ffff:10.0.0.2",
        "fd00::1",
        "One.example",
        "*.many.example",
        "a*.example",
        "*",
    ];
    let mut leaf = CertificateParams::new(names.map(String::from)).unwrap();
    let mut policies =
        CustomExtension::from_oid_content(&[2, 5, 29, 32], vec![0x30, 7, 0x30, 5, 6, 3, 42, 3, 4]);
    policies.set_criticality(true);
    leaf.custom_extensions.push(policies);
    for host in [
        "10.0.0.1",
        "10.0.0.2",
        "fd00::1",
        "one.EXAMPLE",
        "one.example.",
        "a.many.example",
    ] {
        dial(root.clone(), leaf.clone(), host).await.expect(host);
    }
    for host in [
        "10.0.0.3",
        "::10.0.0.1",
        "a.one.example",
        "many.example",
        "a.b.many.example",
        "ab.example",
        "example",
    ] {
        let error = dial(root.clone(), leaf.clone(), host)
            .await
            .expect_err(host)
            .to_string();
        assert!(
            error.contains("not valid for name") && error.contains("One.example"),
            "{error}"
        );
    }
}

fn is_trusted(root: &CertificateDer, client: Vec<u8>) -> bool {
    let chain = Chain::new(&[client.into()]).unwrap();
    let authorities = Authorities::new(std::slice::from_ref(root));
    authorities.vouch_for(&chain, UnixTime::now()).is_ok()
}

#[test]
fn a_listed_certificate_counts_only_with_its_own_signature() {
    let listed = CertificateParams::default().self_signed(&KeyPair::generate().unwrap());
    let listed = listed.unwrap().der().clone();
    let mut copy = listed.to_vec();
    assert!(is_trusted(&listed, copy.clone()));
    *copy.last_mut().unwrap() ^= 1;
    assert!(!is_trusted(&listed, copy));
}

#[test]
fn a_malformed_name_constraint_is_not_skipped() {
    let trusts_with = |tag_of_exclusion: u8| {
        // It permits the domain x, and excludes y.x.
        let constraints = [
            &b"\x30\x10\xa0\x05\x30\x03\x82\x01x\xa1\x07"[..],
            &[tag_of_exclusion],
            b"\x05\x82\x03y.x",
        ]
        .concat();
        let mut root = CertificateParams::default();
        root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        root.custom_extensions = vec![CustomExtension::from_oid_content(
            &[2, 5, 29, 30],
            constraints,
        )];
        let [root_key, key] = [(); 2].map(|()| KeyPair::generate().unwrap());
        let listed = root.self_signed(&root_key).unwrap();
        let client = CertificateParams::default().signed_by(&key, &Issuer::new(root, root_key));
        is_trusted(listed.der(), client.unwrap().der().to_vec())
    };
    assert!(trusts_with(0x30));
    assert!(!trusts_with(0x04));
}

#[test]
fn a_subject_is_not_read_up_to_its_first_malformed_part() {
    let mut client = CertificateParams::default();
    (client.distinguished_name).push(DnType::OrganizationName, "group");
    let client = client.self_signed(&KeyPair::generate().unwrap()).unwrap();
    let mut der = client.der().to_vec();
    assert_eq!(
        tidemark_net::Subject::of(&der).unwrap().organizations,
        ["group"]
    );
    // The set that holds the organization begins 11 bytes before its text.
    let set = der.windows(5).rposition(|it| it == b"group").unwrap() - 11;
    assert_eq!(std::mem::replace(&mut der[set], 0x04), 0x31);
    assert!(tidemark_net::Subject::of(&der).is_err());
}

#[test]
fn a_boolean_that_der_forbids_makes_no_authority() {
    let trusts_with = |is_authority: u8| {
        let [root_key, middle_key, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
        let [mut root, mut middle, client] = ["root", "middle", "client"].map(|name| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, name);
            params
        });
        root.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        middle.custom_extensions = vec![CustomExtension::from_oid_content(
            &[2, 5, 29, 19],
            vec![0x30, 3, 1, 1, is_authority],
        )];
        let listed = root.self_signed(&root_key).unwrap();
        let signed = middle.signed_by(&middle_key, &Issuer::new(root, root_key));
        let client = client.signed_by(&key, &Issuer::new(middle, middle_key));
        let chain = [client, signed].map(|it| it.unwrap().der().clone());
        let authorities = Authorities::new(std::slice::from_ref(listed.der()));
        (authorities.vouch_for(&Chain::new(&chain).unwrap(), UnixTime::now())).is_ok()
    };
    assert!(trusts_with(0xff));
    assert!(!trusts_with(1));
}
