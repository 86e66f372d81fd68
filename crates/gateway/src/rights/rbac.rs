//! The reads that RBAC allows, from an index of the stored roles and bindings.

use std::collections::{BTreeMap, HashMap};

use crate::attributes::Attributes;
use crate::caller::User;
use crate::protobuf::{bytes, contains, fields, text, unwrap_envelope};
use crate::{Position, State};

pub const GROUP: &str = "rbac.authorization.k8s.io";
/// Each is also the directory of its keys.
pub const PLURALS: [&str; 4] = [
    "roles",
    "clusterroles",
    "rolebindings",
    "clusterrolebindings",
];

// Field numbers of a role, of each of its rules, of a binding, and of each of its subjects.
const RULES: u32 = 2;
const RULE_VERBS: u32 = 1;
const RULE_GROUPS: u32 = 2;
const RULE_RESOURCES: u32 = 3;
const RULE_NAMES: u32 = 4;
const SUBJECTS: u32 = 2;
const ROLE_KIND: &[u32] = &[3, 2];
const ROLE_NAME: &[u32] = &[3, 3];
const SUBJECT_KIND: &[u32] = &[1];
const SUBJECT_NAME: &[u32] = &[3];
const SUBJECT_NAMESPACE: &[u32] = &[4];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Subject {
    User(String),
    Group(String),
}

/// A subject, and the namespace in which it is granted a role. An empty one means everywhere.
type Grantee = (Subject, String);

/// Who is bound to which role. The roles themselves are read from the state when they are needed.
#[derive(Default)]
pub struct Bindings {
    /// The state that the index describes.
    position: Position,
    /// For each grantee, the key of each of its bindings and of that binding's role.
    grants: HashMap<Grantee, BTreeMap<String, String>>,
    /// The reverse, by the binding's key.
    grantees: HashMap<String, Vec<Grantee>>,
}

impl Bindings {
    /// Whether the index describes exactly this state.
    pub fn is_at(&self, state: &dyn State) -> bool {
        state.position() == self.position
    }

    /// Moves the index to `state`, which is not older than the one that it is at.
    pub fn catch_up(&mut self, state: &dyn State) {
        const PREFIXES: [&str; 2] = ["rolebindings/", "clusterrolebindings/"];
        let changed = PREFIXES.map(|prefix| state.changed_keys(prefix, self.position));
        let keys = match changed {
            [Some(namespaced), Some(others)] => [namespaced, others],
            _ => {
                *self = Self::default();
                PREFIXES.map(|prefix| state.keys(prefix))
            }
        };
        for key in keys.iter().flatten() {
            self.remove(key);
            if let Some(binding) = state.value(key).as_deref().and_then(unwrap_envelope) {
                self.insert(key, binding);
            }
        }
        self.position = state.position();
    }

    fn remove(&mut self, key: &str) {
        for grantee in self.grantees.remove(key).unwrap_or_default() {
            let is_last = self.grants.get_mut(&grantee).is_some_and(|grants| {
                grants.remove(key);
                grants.is_empty()
            });
            if is_last {
                self.grants.remove(&grantee);
            }
        }
    }

    fn insert(&mut self, key: &str, binding: &[u8]) {
        let namespaced = key
            .strip_prefix("rolebindings/")
            .and_then(|rest| rest.split_once('/'));
        let (namespace, _) = namespaced.unwrap_or_default();
        let Some(name) = exact_text(binding, ROLE_NAME) else {
            return;
        };
        let role = match &*text(binding, ROLE_KIND) {
            "ClusterRole" => format!("clusterroles/{name}"),
            "Role" => format!("roles/{namespace}/{name}"),
            _ => return,
        };
        let subjects = fields(binding, SUBJECTS).filter_map(|found| subject(found, namespace));
        let grantees: Vec<_> = subjects
            .map(|found| (found, namespace.to_owned()))
            .collect();
        for grantee in &grantees {
            let grants = self.grants.entry(grantee.clone()).or_default();
            grants.insert(key.to_owned(), role.clone());
        }
        self.grantees.insert(key.to_owned(), grantees);
    }

    /// `state` is the one that the index is at, so that bindings and roles existed together.
    pub fn allows(&self, state: &dyn State, user: &User, read: &Attributes) -> bool {
        let groups = user.groups.iter().cloned().map(Subject::Group);
        let subjects = groups.chain([Subject::User(user.name.clone())]);
        let mut roles = subjects
            .flat_map(|subject| {
                [
                    (subject.clone(), String::new()),
                    (subject, read.namespace.clone()),
                ]
            })
            .filter_map(|grantee| self.grants.get(&grantee))
            .flat_map(BTreeMap::values);
        roles.any(|key| {
            let role = state.value(key).unwrap_or_default();
            let mut rules = fields(unwrap_envelope(&role).unwrap_or_default(), RULES);
            rules.any(|rule| rule_allows(rule, read))
        })
    }
}

/// A name that is not UTF-8 grants nothing here, and is left to a review. With its odd bytes
/// replaced, it could name another role or user.
fn exact_text(message: &[u8], path: &[u32]) -> Option<String> {
    String::from_utf8(bytes(message, path).to_vec()).ok()
}

fn subject(subject: &[u8], binding_namespace: &str) -> Option<Subject> {
    let name = exact_text(subject, SUBJECT_NAME)?;
    let namespace = exact_text(subject, SUBJECT_NAMESPACE)?;
    match &*text(subject, SUBJECT_KIND) {
        "User" => Some(Subject::User(name)),
        "Group" => Some(Subject::Group(name)),
        "ServiceAccount" => {
            let mut namespaces = [&*namespace, binding_namespace].into_iter();
            let namespace = namespaces.find(|namespace| !namespace.is_empty())?;
            Some(Subject::User(format!(
                "system:serviceaccount:{namespace}:{name}"
            )))
        }
        _ => None,
    }
}

fn rule_allows(rule: &[u8], read: &Attributes) -> bool {
    let lists = |field, value| contains(rule, &[field], value) || contains(rule, &[field], "*");
    let is_for_any_name = fields(rule, RULE_NAMES).next().is_none();
    lists(RULE_VERBS, read.verb.as_str())
        && lists(RULE_GROUPS, &read.group)
        && lists(RULE_RESOURCES, &read.plural)
        && (is_for_any_name || contains(rule, &[RULE_NAMES], &read.name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attributes::tests::of;
    use crate::protobuf::{envelope, nest};

    /// Every write so far, of which the first `forgotten` have left the window. No value is a deletion.
    struct Log {
        writes: Vec<(&'static str, Option<Vec<u8>>)>,
        forgotten: usize,
    }

    impl State for Log {
        fn position(&self) -> Position {
            Position {
                history: 1,
                revision: self.writes.len() as i64,
            }
        }

        fn value(&self, key: &str) -> Option<Vec<u8>> {
            self.writes
                .iter()
                .rfind(|(written, _)| *written == key)?
                .1
                .clone()
        }

        fn keys(&self, prefix: &str) -> Vec<String> {
            let keys = self.writes.iter().map(|(key, _)| key.to_string());
            keys.filter(|key| key.starts_with(prefix) && self.value(key).is_some())
                .collect()
        }

        fn changed_keys(&self, prefix: &str, since: Position) -> Option<Vec<String>> {
            let after = since.revision as usize;
            let keys = self.writes[after..].iter().map(|(key, _)| key.to_string());
            (after >= self.forgotten).then(|| keys.filter(|key| key.starts_with(prefix)).collect())
        }

        fn revision_of(&self, _: &str) -> Option<i64> {
            unreachable!("RBAC has no use for revisions")
        }

        fn any_pod(&self, _: &str, _: &str, _: &dyn Fn(&[u8]) -> bool) -> bool {
            unreachable!("RBAC has no use for pods")
        }
    }

    /// A role that may list the secret `tls`, bound in the namespace `a` to its account `robot`.
    fn granted() -> Log {
        let rule = [
            (RULE_VERBS, "list"),
            (RULE_GROUPS, "*"),
            (RULE_RESOURCES, "secrets"),
            (RULE_NAMES, "tls"),
        ];
        let role = nest(
            &[RULES],
            rule.map(|(field, text)| nest(&[field], text)).concat(),
        );
        let subject = [
            nest(SUBJECT_KIND, "ServiceAccount"),
            nest(SUBJECT_NAME, "robot"),
        ]
        .concat();
        let reference = [
            nest(&ROLE_KIND[1..], "ClusterRole"),
            nest(&ROLE_NAME[1..], "reader"),
        ]
        .concat();
        let binding = [nest(&[SUBJECTS], subject), nest(&ROLE_KIND[..1], reference)];
        let writes = vec![
            ("clusterroles/reader", Some(envelope(&[role]))),
            ("rolebindings/a/b", Some(envelope(&binding))),
        ];
        Log {
            writes,
            forgotten: 0,
        }
    }

    const ROBOT: &str = "system:serviceaccount:a:robot";
    const TLS: &str = "/api/v1/namespaces/a/secrets?fieldSelector=metadata.name=tls";

    fn allows(bindings: &mut Bindings, log: &Log, name: &str, uri: &str) -> bool {
        let user = User {
            name: name.into(),
            ..User::default()
        };
        bindings.catch_up(log);
        bindings.allows(log, &user, &of(uri).unwrap())
    }

    #[test]
    fn a_binding_grants_its_subject_its_rules_in_its_namespace_and_no_more() {
        let (mut bindings, log) = (Bindings::default(), granted());
        assert!(allows(&mut bindings, &log, ROBOT, TLS));
        for (name, uri) in [
            ("robot", TLS),
            ("system:serviceaccount:b:robot", TLS),
            (ROBOT, "/api/v1/namespaces/a/secrets"),
            (ROBOT, "/api/v1/namespaces/a/secrets/tls"),
            (
                ROBOT,
                "/api/v1/namespaces/b/secrets?fieldSelector=metadata.name=tls",
            ),
            (ROBOT, "/api/v1/secrets?fieldSelector=metadata.name=tls"),
        ] {
            assert!(!allows(&mut bindings, &log, name, uri), "{name} {uri}");
        }
    }

    #[test]
    fn a_name_that_is_not_utf_8_is_not_taken_for_the_one_that_looks_like_it() {
        const LOOKALIKE: &str = "caf\u{fffd}";
        let (odd, lookalike) = (&b"caf\xe9"[..], LOOKALIKE.as_bytes());
        for (user, role, expected) in [
            (lookalike, lookalike, true),
            (odd, lookalike, false),
            (lookalike, odd, false),
        ] {
            let subject = [nest(SUBJECT_KIND, "User"), nest(SUBJECT_NAME, user)].concat();
            let reference = [
                nest(&ROLE_KIND[1..], "ClusterRole"),
                nest(&ROLE_NAME[1..], role),
            ];
            let binding = [
                nest(&[SUBJECTS], subject),
                nest(&ROLE_KIND[..1], reference.concat()),
            ];
            let mut log = granted();
            log.writes[0].0 = "clusterroles/caf\u{fffd}";
            log.writes[1].1 = Some(envelope(&binding));
            let is_allowed = allows(&mut Bindings::default(), &log, LOOKALIKE, TLS);
            assert_eq!(is_allowed, expected, "{user:?} {role:?}");
        }
    }

    #[test]
    fn a_deleted_role_or_binding_grants_nothing_even_if_the_deletion_has_left_the_window() {
        for key in ["clusterroles/reader", "rolebindings/a/b"] {
            for forgotten in [0, 3] {
                let (mut bindings, mut log) = (Bindings::default(), granted());
                assert!(allows(&mut bindings, &log, ROBOT, TLS));
                log.writes.push((key, None));
                log.forgotten = forgotten;
                assert!(
                    !allows(&mut bindings, &log, ROBOT, TLS),
                    "{key} {forgotten}"
                );
            }
        }
    }
}
