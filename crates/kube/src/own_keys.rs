//! The keys in which a store says what it holds. docs/collections.md lists them.
//!
//! Those that lie under a prefix arrive on that prefix's feed, in order with its objects. They lie
//! directly below it, so in no collection, and no object of Kubernetes has a `%` in its name.

use percent_encoding::{AsciiSet, CONTROLS, percent_decode, percent_encode, utf8_percent_encode};

/// What the last part of such a key starts with.
pub const OWN_NAME: &str = "tidemark%";
/// No client may write a key that starts with this.
pub const RESERVED: &str = "tidemark_";
/// Each prefix that has had a record is listed by one empty key that starts with this. It has no
/// slash, so it lies under no prefix, and outlives the deletion of one.
pub const LISTINGS: &str = "tidemark_prefix:";
/// Where the caches of 0.5.0 kept their definitions. The tenant follows.
const DEFINITIONS_OF_0_5: &str = "tidemark_definitions1";
/// Where the caches of 0.5.0 kept one name of kube-apiserver's defaults. The prefix follows.
pub const DEFAULTS_OF_0_5: &str = "tidemark_defaults";
/// The note by which caches judge a restore of etcd.
pub const RESTORE_NOTE: &str = "tidemark_etcd_history";
/// In front of etcd, each cache reports its load in one key. Its pool and its id follow.
pub const LOAD_REPORTS: &str = "tidemark_load_";
/// In front of etcd, each cache offers its copy to the others in one key. The [name of its keys](name_of_range)
/// and its address follow.
pub const OFFERS: &str = "tidemark_peers_";
/// Where caches on their own note how to cut a copy into parts. The name of their keys follows.
pub const CUTS: &str = "tidemark_cuts_";
/// What the keys start with that have no slash, and so lie under no prefix.
const OUTSIDE_PREFIXES: [&str; 7] = [
    LISTINGS,
    DEFINITIONS_OF_0_5,
    DEFAULTS_OF_0_5,
    RESTORE_NOTE,
    LOAD_REPORTS,
    OFFERS,
    CUTS,
];
/// In a record, this stands for the revision of the write that stores it, which its writer cannot know.
pub const THIS_WRITE: i64 = i64::MAX;

const RECORD_NAME: &str = "/tidemark%collections";
const ESCAPED: &AsciiSet = &CONTROLS.add(b'/').add(b'%');
const ESCAPED_IN_NAME: &AsciiSet = &ESCAPED.add(b'_');

/// `prefix` with exactly one slash at its end, as records and listings name it.
pub fn normal_prefix(prefix: &str) -> String {
    format!("{}/", prefix.trim_end_matches('/'))
}

/// A name with no slash for the keys that start with `prefix`. No name starts with another and `_`.
pub fn name_of_range(prefix: &[u8]) -> String {
    percent_encode(prefix, ESCAPED_IN_NAME).to_string()
}

/// The key of the [`CollectionsRecord`](crate::CollectionsRecord) of the objects under `prefix`.
pub fn record_key(prefix: &str) -> String {
    [prefix.trim_end_matches('/'), RECORD_NAME].concat()
}

/// The empty key that a cache writes when it finds its copy of the objects under `prefix` to be wrong.
pub fn wrong_copy_key(prefix: &str) -> String {
    format!("{}{OWN_NAME}wrong-copy", normal_prefix(prefix))
}

/// The prefix whose record `key` is, if it is one.
pub fn prefix_of_record(key: &[u8]) -> Option<String> {
    let stem = key.strip_suffix(RECORD_NAME.as_bytes())?;
    str::from_utf8(stem).ok().map(normal_prefix)
}

/// The key that lists `prefix`. It is written together with the prefix's record.
pub fn listing_key(prefix: &str) -> String {
    let prefix = normal_prefix(prefix);
    format!("{LISTINGS}{}", utf8_percent_encode(&prefix, ESCAPED))
}

/// The prefix that `key` lists, if it is a listing.
pub fn prefix_of_listing(key: &[u8]) -> Option<String> {
    let escaped = key.strip_prefix(LISTINGS.as_bytes())?;
    Some(percent_decode(escaped).decode_utf8().ok()?.into())
}

/// Where the caches of 0.5.0 kept the definitions of `tenant`.
pub fn definitions_key_of_0_5(tenant: &str) -> String {
    let tenant = tenant.trim_end_matches('/');
    let name = match tenant.contains('_') {
        true => tenant.replace('%', "%25").replace('_', "%5F") + "_",
        false => tenant.to_owned(),
    };
    format!("{DEFINITIONS_OF_0_5}{}", name.replace('/', "_"))
}

/// Whether `key` is one of those above, or another of Tidemark's own under a prefix.
pub fn is_own(key: &[u8]) -> bool {
    match memchr::memrchr(b'/', key) {
        Some(slash) => key[slash + 1..].starts_with(OWN_NAME.as_bytes()),
        None => (OUTSIDE_PREFIXES.iter()).any(|it| key.starts_with(it.as_bytes())),
    }
}

#[test]
fn a_prefix_is_found_again_from_its_keys() {
    assert_eq!(record_key("/registry//"), "/registry/tidemark%collections");
    assert_eq!(listing_key("/registry"), "tidemark_prefix:%2Fregistry%2F");
    for prefix in ["/", "k8s/", "/team/a/", "/team_a/", "/team%2Fa/", "/größe/"] {
        let (record, listing) = (record_key(prefix), listing_key(prefix));
        assert_eq!(prefix_of_record(record.as_bytes()).unwrap(), prefix);
        assert_eq!(prefix_of_listing(listing.as_bytes()).unwrap(), prefix);
        assert!(is_own(record.as_bytes()) && is_own(listing.as_bytes()));
    }
    assert!(!is_own(b"/registry/clusterroles/tidemark_collections"));
}

#[test]
fn the_keys_of_0_5_keep_their_names() {
    let key = definitions_key_of_0_5;
    assert_eq!(key("/registry/"), "tidemark_definitions1_registry");
    assert_eq!(key("/team/a%"), "tidemark_definitions1_team_a%");
    assert_eq!(key("/team_a/"), "tidemark_definitions1_team%5Fa_");
}
