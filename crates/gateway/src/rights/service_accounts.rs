//! Verifies the tokens of service accounts as kube-apiserver does, to spare it a review for each.
//!
//! Only a yes is relied on, and only for the tokens that kubelets mount and `kubectl create token`
//! issues. Any other token, and any claim that is not known here, is left to a review.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::{
    ECDSA_P256_SHA256_FIXED, ECDSA_P384_SHA384_FIXED, ECDSA_P521_SHA512_FIXED,
    RSA_PKCS1_2048_8192_SHA256, RsaPublicKeyComponents, UnparsedPublicKey,
};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::State;
use crate::caller::{CREDENTIAL_ID, User};
use crate::protobuf::{bytes, fields, unwrap_envelope};

/// Where kube-apiserver publishes the keys of `--service-account-key-file`.
pub const KEYS_PATH: &str = "/openid/v1/jwks";
const METADATA: u32 = 1;
const UID: u32 = 5;
const DELETION_TIMESTAMP: u32 = 9;
/// Marks an elliptic-curve point that is given by both its coordinates.
const UNCOMPRESSED_POINT: u8 = 4;

/// What one kube-apiserver accepts, for as long as its process lives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verifier {
    issuers: Vec<String>,
    audiences: Vec<String>,
    pub keys: KeySet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct KeySet {
    keys: Vec<Key>,
}

/// A JSON web key. It has either the numbers of RSA, or a point on a curve.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
struct Key {
    kid: String,
    alg: String,
    n: String,
    e: String,
    x: String,
    y: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    alg: String,
    kid: String,
    #[serde(rename = "typ")]
    _type: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Claims {
    iss: String,
    aud: Vec<String>,
    exp: u64,
    nbf: u64,
    iat: u64,
    jti: Option<String>,
    /// kube-apiserver takes the name from its own claims instead.
    #[serde(rename = "sub")]
    _subject: String,
    #[serde(rename = "kubernetes.io")]
    own: KubernetesClaims,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KubernetesClaims {
    namespace: String,
    serviceaccount: Reference,
    pod: Option<Reference>,
    node: Option<Reference>,
    warnafter: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Reference {
    name: String,
    /// A pod's token lacks that of its node if the node did not exist.
    #[serde(default)]
    uid: String,
}

/// An object with whose deletion a token ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BoundObject {
    /// In the core group.
    pub plural: &'static str,
    key: String,
    uid: String,
}

impl BoundObject {
    /// kube-apiserver allows a minute more for one that is being deleted, which a review finds out.
    pub fn is_in(&self, state: &dyn State) -> bool {
        let value = state.value(&self.key).unwrap_or_default();
        let metadata = bytes(unwrap_envelope(&value).unwrap_or_default(), &[METADATA]);
        !self.uid.is_empty()
            && bytes(metadata, &[UID]) == self.uid.as_bytes()
            && fields(metadata, DELETION_TIMESTAMP).next().is_none()
    }
}

impl Verifier {
    /// One with no keys yet, if kube-apiserver's flags settle which tokens it accepts.
    pub fn from_flags<'a>(flag: impl Fn(&str) -> Option<&'a str>) -> Option<Self> {
        // An external signer can withdraw a key at any time, and the file of tokens is asked first.
        for name in ["service-account-signing-endpoint", "token-auth-file"] {
            flag(name).filter(|value| value.is_empty())?;
        }
        let list = |name| {
            // An entry with a comma would be quoted.
            let list = flag(name).filter(|list| !list.contains('"'))?;
            let entries = list
                .strip_prefix('[')?
                .strip_suffix(']')?
                .split_terminator(',');
            Some(Vec::from_iter(entries.map(str::to_owned)))
        };
        let (issuers, audiences) = (list("service-account-issuer")?, list("api-audiences")?);
        Some(Self {
            audiences: if audiences.is_empty() {
                issuers.clone()
            } else {
                audiences
            },
            issuers,
            keys: KeySet::default(),
        })
    }

    /// The holder of `token`, provided that the objects in [`User::bound_to`] exist.
    pub fn holder(&self, token: &str, now: SystemTime) -> Option<User> {
        let (signed, signature) = token.rsplit_once('.')?;
        let (header, claims) = signed.split_once('.')?;
        let (header, claims): (Header, Claims) = (decode_json(header)?, decode_json(claims)?);
        let now = now.duration_since(UNIX_EPOCH).ok()?.as_secs();
        // kube-apiserver allows a minute either way, which covers a difference between our clocks.
        // It should itself see the use of a token that is stale, to report it.
        let end = claims.exp.min(claims.own.warnafter.unwrap_or(u64::MAX));
        let is_for_us = self.issuers.contains(&claims.iss)
            && claims.aud.iter().any(|it| self.audiences.contains(it))
            && (claims.nbf.max(claims.iat)..end).contains(&now);
        let is_named = |key: &&Key| key.kid == header.kid && key.alg == header.alg;
        let key = self.keys.keys.iter().find(is_named).filter(|_| is_for_us)?;
        key.verify(signed.as_bytes(), &decode(signature)?)?;
        Some(claims.into_user().authenticated())
    }
}

impl Key {
    fn verify(&self, message: &[u8], signature: &[u8]) -> Option<()> {
        let algorithm = match &*self.alg {
            "RS256" => {
                let (n, e) = (decode(&self.n)?, decode(&self.e)?);
                let key = RsaPublicKeyComponents { n, e };
                return key
                    .verify(&RSA_PKCS1_2048_8192_SHA256, message, signature)
                    .ok();
            }
            "ES256" => &ECDSA_P256_SHA256_FIXED,
            "ES384" => &ECDSA_P384_SHA384_FIXED,
            "ES512" => &ECDSA_P521_SHA512_FIXED,
            _ => return None,
        };
        let point = [vec![UNCOMPRESSED_POINT], decode(&self.x)?, decode(&self.y)?].concat();
        UnparsedPublicKey::new(algorithm, point)
            .verify(message, signature)
            .ok()
    }
}

impl Claims {
    fn into_user(self) -> User {
        let KubernetesClaims {
            namespace,
            serviceaccount: account,
            pod,
            node,
            ..
        } = self.own;
        let bound = |plural, directory: &str, object: &Reference| BoundObject {
            plural,
            key: format!("{directory}/{}", object.name),
            uid: object.uid.clone(),
        };
        let mut bound_to = vec![bound(
            "serviceaccounts",
            &format!("serviceaccounts/{namespace}"),
            &account,
        )];
        bound_to.extend(match (&pod, &node) {
            // A pod's token names its node only for information.
            (Some(pod), _) => Some(bound("pods", &format!("pods/{namespace}"), pod)),
            (None, node) => node.as_ref().map(|node| bound("nodes", "minions", node)),
        });
        let mut extra = BTreeMap::from_iter(
            self.jti
                .map(|id| (CREDENTIAL_ID.into(), vec![format!("JTI={id}")])),
        );
        for (kind, Reference { name, uid }) in pod
            .map(|it| ("pod", it))
            .into_iter()
            .chain(node.map(|it| ("node", it)))
        {
            for (part, value) in [("name", name), ("uid", uid)] {
                if !value.is_empty() {
                    extra.insert(
                        format!("authentication.kubernetes.io/{kind}-{part}"),
                        vec![value],
                    );
                }
            }
        }
        User {
            name: format!("system:serviceaccount:{namespace}:{}", account.name),
            uid: account.uid,
            groups: vec![
                "system:serviceaccounts".into(),
                format!("system:serviceaccounts:{namespace}"),
            ],
            extra,
            bound_to,
        }
    }
}

fn decode(part: &str) -> Option<Vec<u8>> {
    URL_SAFE_NO_PAD.decode(part).ok()
}

fn decode_json<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&decode(part)?).ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use aws_lc_rs::rand::SystemRandom;
    use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
    use serde_json::{Value, json};

    use super::*;

    fn flags(changed: (&str, &'static str)) -> Option<Verifier> {
        Verifier::from_flags(|name| match name {
            _ if name == changed.0 => Some(changed.1),
            "service-account-issuer" => Some("[new,old]"),
            "api-audiences" => Some("[]"),
            _ => Some(""),
        })
    }

    #[test]
    fn flags_that_leave_it_open_which_tokens_count_prove_nothing() {
        assert_eq!(flags(("", "")).unwrap().audiences, ["new", "old"]);
        assert_eq!(
            flags(("api-audiences", "[api]")).unwrap().audiences,
            ["api"]
        );
        assert_eq!(flags(("api-audiences", r#"["a,b"]"#)), None);
        assert_eq!(flags(("token-auth-file", "/tokens")), None);
        assert_eq!(flags(("service-account-signing-endpoint", "@signer")), None);
    }

    #[test]
    fn a_token_counts_only_with_our_key_issuer_and_audience_in_its_time_and_with_known_claims() {
        let [ours, other] =
            [(); 2].map(|()| EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap());
        let encode = |bytes: &[u8]| URL_SAFE_NO_PAD.encode(bytes);
        let (x, y) = ours.public_key().as_ref()[1..].split_at(32);
        let keys = json!({"keys": [{"kid": "k", "alg": "ES256", "x": encode(x), "y": encode(y)}]});
        let verifier = Verifier {
            keys: serde_json::from_value(keys).unwrap(),
            ..flags(("", "")).unwrap()
        };
        let holder = |key: &EcdsaKeyPair, change: fn(&mut Value)| {
            let mut parts = json!([{"alg": "ES256", "kid": "k"}, {
                "iss": "old", "aud": ["vault", "new"], "sub": "any", "iat": 90, "nbf": 90, "exp": 110,
                "kubernetes.io": {"namespace": "a", "serviceaccount": {"name": "robot", "uid": "1"}},
            }]);
            change(&mut parts);
            let signed = [0, 1]
                .map(|part| encode(parts[part].to_string().as_bytes()))
                .join(".");
            let signature = key.sign(&SystemRandom::new(), signed.as_bytes()).unwrap();
            let token = format!("{signed}.{}", encode(signature.as_ref()));
            verifier.holder(&token, UNIX_EPOCH + Duration::from_secs(100))
        };
        assert_eq!(
            holder(&ours, |_| {}).unwrap().name,
            "system:serviceaccount:a:robot"
        );
        assert_eq!(holder(&other, |_| {}), None);
        let changes: [fn(&mut Value); 11] = [
            |it| it[0]["alg"] = "none".into(),
            |it| it[0]["kid"] = "other".into(),
            |it| it[0]["crit"] = json!(["b64"]),
            |it| it[1]["iss"] = "other".into(),
            |it| it[1]["aud"] = json!(["vault"]),
            |it| it[1]["exp"] = 100.into(),
            |it| it[1]["nbf"] = 101.into(),
            |it| it[1]["iat"] = 101.into(),
            |it| it[1]["scope"] = "less".into(),
            |it| it[1]["kubernetes.io"]["warnafter"] = 99.into(),
            |it| it[1]["kubernetes.io"]["secret"] = json!({"name": "s", "uid": "2"}),
        ];
        for (number, change) in changes.into_iter().enumerate() {
            assert_eq!(holder(&ours, change), None, "change {number}");
        }
    }
}
