//! Compares what kube-apiserver gives with what one cache gives, item by item and in order.

use std::collections::VecDeque;
use std::fmt::{self, Display};

use serde_json::Value;
use tokio::time::Instant;

use crate::Version;

/// An object of a list, or an event of a watch.
#[derive(Clone)]
pub struct Item {
    pub version: Version,
    pub is_deletion: bool,
    pub arrived: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    ApiServer,
    Cache,
}

/// How a cache's answer differs. It names members and never their values, which may be secret.
#[derive(Debug, PartialEq, Eq)]
pub struct Difference(pub String);

/// The items that one side has given and the other has not yet.
#[derive(Default)]
pub struct Pairing {
    unmatched: [VecDeque<Item>; 2],
    /// For each side, the revision up to which it claims to have given everything.
    through: [i64; 2],
    pub matched: u64,
}

impl Pairing {
    pub fn add(&mut self, side: Side, item: Item) -> Result<(), Difference> {
        let Some(other) = self.unmatched[side.other() as usize].pop_front() else {
            self.unmatched[side as usize].push_back(item);
            return self.check_overtaken();
        };
        match side {
            Side::ApiServer => compare(&item, &other)?,
            Side::Cache => compare(&other, &item)?,
        }
        self.matched += 1;
        Ok(())
    }

    /// Notes that `side` has given everything up to `revision`.
    pub fn complete(&mut self, side: Side, revision: i64) -> Result<(), Difference> {
        let through = &mut self.through[side as usize];
        *through = revision.max(*through);
        self.check_overtaken()
    }

    /// Both sides have given the same up to this revision.
    pub fn agreed(&self) -> i64 {
        self.through[0].min(self.through[1])
    }

    /// The oldest item that only one side has given, with that side.
    pub fn first_unmatched(&self) -> Option<(Side, &Item)> {
        let first = |side| Some((side, self.unmatched[side as usize].front()?));
        first(Side::ApiServer).or(first(Side::Cache))
    }

    fn check_overtaken(&self) -> Result<(), Difference> {
        match self.first_unmatched() {
            Some((side, item)) if item.version.revision <= self.through[side.other() as usize] => {
                Err(Difference(format!("only {side} gave {item}")))
            }
            _ => Ok(()),
        }
    }
}

fn compare(expected: &Item, got: &Item) -> Result<(), Difference> {
    let identity = |it: &Item| (it.is_deletion, it.version.revision);
    let (one, other) = (&expected.version, &got.version);
    if identity(expected) != identity(got)
        || (&one.namespace, &one.name) != (&other.namespace, &other.name)
    {
        return Err(Difference(format!(
            "kube-apiserver gave {expected} where the cache gave {got}"
        )));
    }
    if one.object == other.object {
        return Ok(());
    }
    // JSON has many spellings of one value. Protobuf is passed on byte for byte.
    let place = match [one, other].map(|it| serde_json::from_slice::<Value>(&it.object)) {
        [Ok(one), Ok(other)] if one == other => return Ok(()),
        [Ok(one), Ok(other)] => format!("at {}", path_to_difference(&one, &other)),
        _ => "in its bytes".into(),
    };
    Err(Difference(format!("{expected} differs {place}")))
}

/// The way to the first member in which two unequal values differ, such as `.spec.containers[0].image`.
fn path_to_difference(one: &Value, other: &Value) -> String {
    let further = |one: Option<&Value>, other: Option<&Value>| {
        let both = one.zip(other);
        both.map_or_else(String::new, |(one, other)| path_to_difference(one, other))
    };
    let step = match (one, other) {
        (Value::Object(one), Value::Object(other)) => (one.keys().chain(other.keys()))
            .find(|&name| one.get(name) != other.get(name))
            .map(|name| format!(".{name}{}", further(one.get(name), other.get(name)))),
        (Value::Array(one), Value::Array(other)) => (0..one.len().max(other.len()))
            .find(|&at| one.get(at) != other.get(at))
            .map(|at| format!("[{at}]{}", further(one.get(at), other.get(at)))),
        _ => None,
    };
    step.unwrap_or_default()
}

impl Item {
    pub fn new(version: Version, is_deletion: bool) -> Self {
        Self {
            version,
            is_deletion,
            arrived: Instant::now(),
        }
    }
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::ApiServer => Self::Cache,
            Self::Cache => Self::ApiServer,
        }
    }
}

impl Display for Side {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ApiServer => "kube-apiserver",
            Self::Cache => "the cache",
        })
    }
}

impl Display for Item {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_deletion {
            formatter.write_str("the deletion of ")?;
        }
        if !self.version.namespace.is_empty() {
            write!(formatter, "{}/", self.version.namespace)?;
        }
        let name = String::from_utf8_lossy(&self.version.name);
        write!(formatter, "{name} (revision {})", self.version.revision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(name: &str, revision: i64, object: &'static str) -> Item {
        let version = Version {
            namespace: "shop".into(),
            name: name.into(),
            revision,
            object: object.into(),
        };
        Item::new(version, false)
    }

    fn outcome(expected: Item, got: Item) -> Result<(), String> {
        let mut pairing = Pairing::default();
        pairing.add(Side::Cache, got).unwrap();
        (pairing.add(Side::ApiServer, expected)).map_err(|it| it.0)
    }

    #[test]
    fn objects_are_compared_by_value_and_a_difference_shows_no_value() {
        let web = |object| item("web", 5, object);
        let expected = || web(r#"{"a":[{"b":"<"}],"c":1}"#);
        let respelt = web(r#"{"c":1,"a":[{"b":"\u003c"}]}"#);
        assert_eq!(outcome(expected(), respelt), Ok(()));
        for (got, place) in [
            (r#"{"a":[{"b":"secret"}],"c":1}"#, "at .a[0].b"),
            (r#"{"a":[{"b":"<"},2],"c":1}"#, "at .a[1]"),
            (r#"{"a":[{"b":"<"}],"c":1,"d":null}"#, "at .d"),
            ("\n\x01", "in its bytes"),
        ] {
            let named = format!("shop/web (revision 5) differs {place}");
            assert_eq!(outcome(expected(), web(got)), Err(named));
        }
    }

    #[test]
    fn another_name_revision_or_type_of_event_is_a_difference() {
        let deletion = Item::new(item("a", 5, "{}").version, true);
        for got in [item("b", 5, "{}"), item("a", 4, "{}"), deletion] {
            let why = outcome(item("a", 5, "{}"), got).unwrap_err();
            assert!(why.contains("shop/a (revision 5) where the cache"), "{why}");
        }
    }

    #[test]
    fn an_item_is_missing_once_the_other_side_has_passed_its_revision_whichever_comes_first() {
        for side in [Side::ApiServer, Side::Cache] {
            let missing = Err(Difference(format!("only {side} gave shop/a (revision 5)")));
            let mut pairing = Pairing::default();
            pairing.add(side, item("a", 5, "{}")).unwrap();
            pairing.complete(side.other(), 4).unwrap();
            assert_eq!(pairing.complete(side.other(), 5), missing);

            let mut pairing = Pairing::default();
            pairing.complete(side.other(), 5).unwrap();
            assert_eq!(pairing.add(side, item("a", 5, "{}")), missing);
        }
    }
}
