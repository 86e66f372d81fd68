//! A certificate authority kept in a directory, and the certificates that it issues.

mod groups;

use std::fs;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::caller::NODE_PREFIX;
use crate::pem_file::PemFile;
use crate::{Role, SecurityArgs};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_NAME: &str = "Tidemark CA";
const AUTHORITY_DAYS: u32 = 3650;
/// Certificates start this much in the past, for machines whose clocks lag.
const CLOCK_SKEW: Duration = Duration::from_secs(60 * 60);
/// How the files of a [probe](Subject::probe) begin.
pub const PROBE_PREFIX: &str = "tidemark-probe-";

/// What the probe of the authority with this public key is called. Each key has its own name, so
/// that the old key's probe outlasts a rotation.
pub fn probe_name(public_key: &[u8]) -> String {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, public_key);
    let start = digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
    format!("{PROBE_PREFIX}{:08x}", u32::from_be_bytes(*start))
}

/// Whom a certificate is for.
#[derive(Clone, Debug)]
pub struct Subject {
    /// The common name.
    pub name: String,
    /// What it may do.
    pub roles: Vec<Role>,
    /// The names and addresses that it may serve as. A client has none, so cannot pose as a server.
    pub hosts: Vec<String>,
    /// Whether it may also be shown to servers.
    pub is_client: bool,
    /// How long it lasts.
    pub valid_days: u32,
}

impl Subject {
    /// What its two files are called, before `.crt` and `.key`.
    pub fn file_stem(&self) -> String {
        self.name.replace(NODE_PREFIX, "node-")
    }

    /// Its certificate and its key in an authority's `directory`.
    pub fn files(&self, directory: &Path) -> anyhow::Result<[PathBuf; 2]> {
        let stem = self.file_stem();
        ensure!(
            !stem.is_empty() && stem != "ca" && !stem.contains('/'),
            "{:?} cannot name a certificate",
            self.name
        );
        Ok(["crt", "key"].map(|extension| directory.join(format!("{stem}.{extension}"))))
    }

    /// Fails unless a certificate for this subject can take the place of the one in `file`: it must
    /// have the same name and roles, at least the same hosts, and an authority in the `ca.crt`
    /// beside it.
    pub fn check_renews(&self, file: &Path) -> anyhow::Result<()> {
        let der = PemFile::read(file)?.certificates()?.swap_remove(0);
        let ca = file.with_file_name("ca.crt");
        ensure!(
            ca.exists() && is_issued_by(&der, &PemFile::read(&ca)?.certificates()?)?,
            "{} is not from an authority in {}",
            file.display(),
            ca.display()
        );
        let mut old = crate::verifier::Subject::of(&der).map_err(rustls::Error::from)?;
        let (file, name) = (file.display(), old.common_name);
        ensure!(name == self.name, "{file} is for {name:?}");
        let mut groups = Vec::from_iter(self.roles.iter().map(|role| role.group()));
        groups.sort();
        // Before 0.7.0, a cache's certificate differed from a client's only by its hosts.
        let of_cache = Role::Cache.group();
        if groups.contains(&of_cache) && !hosts_in(&der)?.is_empty() {
            old.organizations.push(of_cache.into());
        }
        old.organizations.sort();
        old.organizations.dedup();
        ensure!(
            old.organizations == groups,
            "{file} has the groups {:?}, not {groups:?}",
            old.organizations
        );
        // One that only serves has its hosts from another certificate, and follows that.
        for old in hosts_in(&der)?.into_iter().filter(|_| self.is_client) {
            let is_same = |host: &String| match host.parse::<IpAddr>() {
                Ok(address) => address.to_string() == old,
                Err(_) => host.eq_ignore_ascii_case(&old),
            };
            ensure!(
                self.hosts.iter().any(is_same),
                "{file} is also for the host {old}"
            );
        }
        Ok(())
    }

    /// A client with the given roles, valid for a year.
    pub fn client(name: &str, roles: &[Role]) -> Self {
        Self {
            name: name.to_owned(),
            roles: roles.to_vec(),
            hosts: Vec::new(),
            is_client: true,
            valid_days: 365,
        }
    }

    /// The agent of one node.
    pub fn node(name: &str) -> Self {
        Self::client(
            &format!("{NODE_PREFIX}{}", name.trim_start_matches(NODE_PREFIX)),
            &[],
        )
    }

    /// A member of the store.
    pub fn store(name: &str, hosts: &[String]) -> Self {
        Self {
            hosts: hosts.to_vec(),
            ..Self::client(name, &[Role::Member])
        }
    }

    /// A server with no rights, for the same hosts as the certificate in `model`. The authority in
    /// `directory` must have issued that, since clients would not trust it otherwise.
    pub fn serving_like(name: &str, model: &Path, directory: &Path) -> anyhow::Result<Self> {
        let ca = directory.join("ca.crt");
        let first_in = |file| anyhow::Ok(PemFile::read(file)?.certificates()?.swap_remove(0));
        let (der, authority) = (first_in(model)?, first_in(&ca)?);
        let (model, hosts) = (model.display(), hosts_in(&der)?);
        ensure!(
            is_issued_by(&der, &[authority])?,
            "{model} is not from the authority in {}: give --dir the directory of its own",
            ca.display()
        );
        ensure!(
            !hosts.is_empty(),
            "{model} names no host, so it is no server's certificate"
        );
        Ok(Self {
            hosts,
            is_client: false,
            ..Self::client(name, &[])
        })
    }

    /// A client with no rights, with which a cache asks kube-apiserver whether it trusts the
    /// authority that signs in `directory`.
    pub fn probe(directory: &Path) -> anyhow::Result<Self> {
        let certificates = PemFile::read(&directory.join("ca.crt"))?.certificates()?;
        let (_, authority) = x509_parser::parse_x509_certificate(&certificates[0])?;
        Ok(Self::client(&probe_name(authority.public_key().raw), &[]))
    }

    /// A cache, which copies every key and passes on its clients' writes.
    pub fn cache(name: &str, hosts: &[String]) -> Self {
        Self {
            hosts: hosts.to_vec(),
            ..Self::client(name, &[Role::Writer, Role::Secrets, Role::Cache])
        }
    }
}

/// The authority in `ca.crt` and `ca.key` of one directory. The keys that it makes are ECDSA P-256.
pub struct Authority {
    directory: PathBuf,
    issuer: Issuer<'static, groups::Signer>,
}

impl Authority {
    /// Keeps other callers of this waiting until the result is dropped. Two that looked at the
    /// directory together would each make an authority, or mix their files of one name.
    pub fn lock(directory: &Path) -> anyhow::Result<fs::File> {
        let lock = || {
            fs::create_dir_all(directory)?;
            let handle = fs::File::open(directory)?;
            handle.lock().map(|()| handle)
        };
        lock().with_context(|| format!("cannot use {}", directory.display()))
    }

    /// Fails if the directory has lost the authority of a certificate in it. Nobody who trusts that
    /// one would trust a new one.
    pub fn check_is_not_missing(directory: &Path) -> anyhow::Result<()> {
        if directory.join("ca.crt").exists() || directory.join("ca.key").exists() {
            return Ok(());
        }
        let is_ours = |file: &Path| {
            let der = PemFile::read(file)
                .ok()?
                .certificates()
                .ok()?
                .swap_remove(0);
            let (_, certificate) = x509_parser::parse_x509_certificate(&der).ok()?;
            let issuer = certificate.issuer().iter_common_name().next()?;
            Some(issuer.as_str().ok()? == AUTHORITY_NAME)
        };
        for entry in fs::read_dir(directory)? {
            let file = entry?.path();
            ensure!(
                file.extension().is_none_or(|it| it != "crt") || is_ours(&file) != Some(true),
                "the authority of {} is missing: put ca.crt and ca.key back beside it",
                file.display()
            );
        }
        Ok(())
    }

    /// Opens the directory's authority, creating one if it has none.
    pub fn open_or_create(directory: &Path) -> anyhow::Result<Self> {
        let (cert, key) = (directory.join("ca.crt"), directory.join("ca.key"));
        // A key alone may be the only copy, with a whole cluster depending on it.
        if !cert.exists() && !key.exists() {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            let mut params = parameters(AUTHORITY_NAME, Vec::new(), AUTHORITY_DAYS)?;
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            let pair = generate_key()?;
            write_pair(&key, &pair, &cert, &params.self_signed(&pair)?)?;
        }
        let (certificates, private_key) = (
            PemFile::read(&cert)?.certificates()?,
            PemFile::read(&key)?.private_key()?,
        );
        let pair = KeyPair::try_from(&private_key)
            .with_context(|| format!("cannot sign with the key in {}", key.display()))?;
        // While an authority is being replaced the file is a bundle, and its first one signs.
        let (_, first) = x509_parser::parse_x509_certificate(&certificates[0])?;
        ensure!(
            first.public_key().subject_public_key.data == pair.public_key_raw(),
            "{} is not the key of the first certificate in {}",
            key.display(),
            cert.display()
        );
        let issuer = Issuer::from_ca_cert_der(&certificates[0], groups::Signer(pair))
            .with_context(|| format!("cannot sign as the authority in {}", cert.display()))?;
        // rcgen keeps one value of each attribute, and would name an issuer that nobody trusts.
        let trial = parameters("trial", Vec::new(), 1)?.signed_by(&generate_key()?, &issuer)?;
        ensure!(
            x509_parser::parse_x509_certificate(trial.der())?
                .1
                .issuer()
                .as_raw()
                == first.subject().as_raw(),
            "the subject in {} repeats an attribute, which this command cannot copy: issue certificates with the tool that made it",
            cert.display()
        );
        Ok(Self {
            directory: directory.to_owned(),
            issuer,
        })
    }

    /// Writes `NAME.crt` and `NAME.key`, replacing any before them, and returns the flags that use
    /// them. A node's files are called `node-NAME`.
    pub fn issue(&self, subject: &Subject) -> anyhow::Result<SecurityArgs> {
        let [cert, key] = subject.files(&self.directory)?;
        let mut params = parameters(&subject.name, subject.hosts.clone(), subject.valid_days)?;
        for role in &subject.roles {
            groups::add(&mut params.distinguished_name, *role);
        }
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        if subject.is_client {
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        }
        if !subject.hosts.is_empty() {
            params
                .extended_key_usages
                .push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let pair = generate_key()?;
        write_pair(&key, &pair, &cert, &params.signed_by(&pair, &self.issuer)?)?;
        Ok(SecurityArgs {
            ca: Some(self.directory.join("ca.crt")),
            cert: Some(cert),
            key: Some(key),
            ..SecurityArgs::default()
        })
    }
}

/// Goes by the signature, because all the authorities that are made here have the same name.
fn is_issued_by(der: &[u8], authorities: &[CertificateDer]) -> anyhow::Result<bool> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    let (signed, signature) = (
        certificate.tbs_certificate.as_ref(),
        &certificate.signature_value.data,
    );
    // TLS's own algorithms, since the parser's lack some.
    let algorithms = default_provider().signature_verification_algorithms.all;
    Ok(authorities.iter().any(|authority| {
        x509_parser::parse_x509_certificate(authority).is_ok_and(|(_, authority)| {
            let key = &authority.public_key().subject_public_key.data;
            (algorithms.iter()).any(|it| it.verify_signature(key, signed, signature).is_ok())
        })
    }))
}

fn hosts_in(der: &[u8]) -> anyhow::Result<Vec<String>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    let names = certificate.subject_alternative_name()?;
    let names = names.iter().flat_map(|names| &names.value.general_names);
    Ok(names.map(host_in).collect())
}

fn host_in(name: &GeneralName) -> String {
    match *name {
        GeneralName::DNSName(name) => name.to_owned(),
        GeneralName::IPAddress(bytes) if let Ok(v4) = <[u8; 4]>::try_from(bytes) => {
            IpAddr::from(v4).to_string()
        }
        GeneralName::IPAddress(bytes) if let Ok(v6) = <[u8; 16]>::try_from(bytes) => {
            IpAddr::from(v6).to_string()
        }
        _ => name.to_string(),
    }
}

/// rcgen's default is P-384, whose arithmetic would take half of a restarted cache's CPU.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn parameters(
    name: &str,
    hosts: Vec<String>,
    valid_days: u32,
) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - CLOCK_SKEW).into();
    params.not_after = (SystemTime::now() + DAY * valid_days).into();
    Ok(params)
}

/// Renames into place, because running servers read these files at any moment. Both are on the disk
/// before either is replaced, so that a full disk or a power cut does not cost a working key.
fn write_pair(
    key: &Path,
    pair: &KeyPair,
    cert: &Path,
    certificate: &Certificate,
) -> anyhow::Result<()> {
    let files = [
        (key, pair.serialize_pem(), 0o600),
        (cert, groups::to_pem(certificate), 0o644),
    ];
    let write = || {
        for (path, contents, mode) in &files {
            let mut file = fs::File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(*mode)
                .open(path.with_added_extension("new"))?;
            file.write_all(contents.as_bytes())?;
            file.sync_all()?;
        }
        [key, cert]
            .iter()
            .try_for_each(|path| fs::rename(path.with_added_extension("new"), path))
    };
    write().with_context(|| format!("cannot write {} and {}", key.display(), cert.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_with_any_key_that_tls_takes_renews_its_own_certificates() {
        for algorithm in [&rcgen::PKCS_ECDSA_P521_SHA512, &rcgen::PKCS_ED25519] {
            let directory = tempfile::tempdir().unwrap();
            let file = |name| directory.path().join(name);
            let pair = KeyPair::generate_for(algorithm).unwrap();
            let params = parameters("other", Vec::new(), 1).unwrap();
            let certificate = params.self_signed(&pair).unwrap();
            write_pair(&file("ca.key"), &pair, &file("ca.crt"), &certificate).unwrap();
            let subject = Subject::client("a", &[]);
            let authority = Authority::open_or_create(directory.path()).unwrap();
            authority.issue(&subject).unwrap();
            subject.check_renews(&file("a.crt")).unwrap();
        }
    }
}
