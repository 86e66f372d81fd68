//! The keys and certificates of a simulated fleet, which decide what a handshake costs.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType, IsCa, Issuer,
    KeyPair,
};

use crate::cluster::Cluster;
use crate::workload::Keys;

// A certificate's organizations are its roles.
const STORE: &[&str] = &["tidemark:members"];
const CACHE: &[&str] = &["tidemark:caches"];
const ADMINISTRATOR: &[&str] = &["system:masters"];
/// A cache on its own would not let a node read secrets or config maps by name.
const NODE: &[&str] = &["tidemark:readers", "tidemark:secrets"];

pub struct Authority(Issuer<'static, KeyPair>);

fn generate_key(rsa: bool) -> Result<KeyPair> {
    Ok(KeyPair::generate_for(match rsa {
        true => &rcgen::PKCS_RSA_SHA256,
        false => &rcgen::PKCS_ECDSA_P256_SHA256,
    })?)
}

fn parameters(name: &str, roles: &[&str], hosts: &[String]) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    // rcgen keeps one value for each attribute, so a second organization goes by its number.
    let organizations = [
        DnType::OrganizationName,
        DnType::CustomDnType(vec![2, 5, 4, 10]),
    ];
    for (organization, role) in organizations.into_iter().zip(roles) {
        parameters.distinguished_name.push(organization, *role);
    }
    Ok(parameters)
}

/// Writes `NAME.crt` and `NAME.key`.
fn save(directory: &Path, name: &str, (certificate, key): &(Certificate, KeyPair)) -> Result<()> {
    for (ending, pem) in [("key", key.serialize_pem()), ("crt", certificate.pem())] {
        let path = directory.join(format!("{name}.{ending}"));
        let mut options = fs::File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        (options.open(&path))
            .and_then(|mut file| file.write_all(pem.as_bytes()))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(())
}

impl Authority {
    /// Writes `ca.crt` and `ca.key`, unless the directory has an authority already.
    pub fn open_or_create(directory: &Path, keys: Keys) -> Result<Self> {
        let certificate = directory.join("ca.crt");
        if !certificate.exists() && !directory.join("ca.key").exists() {
            fs::create_dir_all(directory)?;
            let mut parameters = parameters("Tidemark's simulator", &[], &[])?;
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            let key = generate_key(keys >= Keys::RsaAuthority)?;
            save(directory, "ca", &(parameters.self_signed(&key)?, key))?;
        }
        Self::open(&certificate)
    }

    /// The key lies beside the certificate.
    pub fn open(certificate: &Path) -> Result<Self> {
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))
        };
        let key = KeyPair::from_pem(&read(&certificate.with_extension("key"))?)?;
        Ok(Self(Issuer::from_ca_cert_pem(&read(certificate)?, key)?))
    }

    fn issue(
        &self,
        name: &str,
        roles: &[&str],
        hosts: &[String],
        rsa: bool,
    ) -> Result<(Certificate, KeyPair)> {
        let mut parameters = parameters(name, roles, hosts)?;
        parameters.extended_key_usages = vec![ClientAuth];
        (parameters.extended_key_usages).extend((!hosts.is_empty()).then_some(ServerAuth));
        let key = generate_key(rsa)?;
        Ok((parameters.signed_by(&key, &self.0)?, key))
    }

    /// A kubelet makes a P-256 key, whatever its authority has.
    pub fn issue_to_node(&self, name: &str) -> Result<(Certificate, KeyPair)> {
        self.issue(name, NODE, &[], false)
    }

    /// Writes each cache's two files. A cache also answers to the names of the balancers.
    pub fn issue_to_caches(&self, directory: &Path, cluster: &Cluster, keys: Keys) -> Result<()> {
        for cache in &cluster.caches {
            let urls = cluster.balancers.iter().chain([&cache.url]);
            let hosts = urls.map(|url| host(url)).collect::<Result<Vec<_>>>()?;
            let issued = self.issue(&cache.name, CACHE, &hosts, keys == Keys::Rsa)?;
            save(directory, &cache.name, &issued)?;
        }
        Ok(())
    }
}

fn host(url: &str) -> Result<String> {
    let uri: http::Uri = url.parse().with_context(|| format!("{url} is not a URL"))?;
    let host = uri.host().with_context(|| format!("{url} names no host"))?;
    Ok(host.trim_matches(['[', ']']).into())
}

/// Writes all that the servers and the simulator of a cluster on other machines need.
pub fn write_all(directory: &Path, cluster: &Cluster, keys: Keys) -> Result<()> {
    let authority = Authority::open_or_create(directory, keys)?;
    for store in &cluster.stores {
        let issued = authority.issue(&store.name, STORE, &[host(&store.url)?], false)?;
        save(directory, &store.name, &issued)?;
    }
    authority.issue_to_caches(directory, cluster, keys)?;
    let administrator = authority.issue("admin", ADMINISTRATOR, &[], false)?;
    save(directory, "admin", &administrator)?;
    let credentials = r#"{"ca": "ca.crt", "cert": "admin.crt", "key": "admin.key"}"#;
    Ok(fs::write(directory.join("credentials.json"), credentials)?)
}
