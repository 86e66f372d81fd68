//! Which part of a stored object a new value takes the place of, and whether the two are the same.

use std::cell::Cell;
use std::collections::HashMap;
use std::hash::{Hash, Hasher};

use serde_json::{Number, Value};

use super::schema_of_member;
use crate::write::make_whole_numbers_integers;

/// Whether a write has left a value as it was. A request's `1.0` has become `1`, and a stored one has not.
pub(crate) fn is_same(new: &Value, old: &Value) -> bool {
    Alike(new) == Alike(old)
}

/// Whether two maps have the same members, apart from the `ignored` ones.
pub(crate) fn is_same_except(new: &Value, old: &Value, ignored: &[&str]) -> bool {
    let counted = |it| members(it).filter(|(name, _)| !ignored.contains(&name.as_str()));
    counted(new).eq(counted(old))
}

/// The items of a stored list.
pub(super) struct PastItems<'a> {
    list: &'a Value,
    all: HashMap<Alike<'a>, &'a Value>,
    by_key: HashMap<Value, &'a Value>,
}

impl<'a> PastItems<'a> {
    /// `list` is its schema.
    pub fn new(list: &'a Value, stored: Option<&'a Value>) -> Self {
        let stored = || stored.into_iter().flat_map(items);
        let keyed = stored().filter(|_| has_keys(list));
        Self {
            list,
            all: stored().map(|it| (Alike(it.0), it.0)).collect(),
            by_key: (keyed.filter_map(|it| Some((key_of_item(list, it.0)?, it.0)))).collect(),
        }
    }

    /// The one that is the same as `item`, or else the one with its key.
    pub fn find(&self, item: &Value) -> Option<&'a Value> {
        let same = self.all.get(&Alike(item)).copied();
        same.or_else(|| self.by_key.get(&key_of_item(self.list, item)?).copied())
    }
}

/// What a stored object has left from an earlier schema: fields that this one lacks, and nulls that it
/// forbids. Nothing says for sure what has become of an item of a list or map, so a write may keep these
/// in any item. Only their number shows that it has added one.
#[derive(Default)]
pub(super) struct Leftovers<'a> {
    /// How many more of each the stored object has than the new one.
    surplus: HashMap<Leftover<'a>, Cell<isize>>,
}

#[derive(PartialEq, Eq, Hash)]
struct Leftover<'a> {
    /// The node of the schema for the map or list that holds it.
    holder: *const Value,
    /// An item of a list has none.
    name: Option<&'a str>,
    value: Alike<'a>,
}

impl<'a> Leftover<'a> {
    fn new(holder: &Value, name: Option<&'a str>, value: &'a Value) -> Self {
        let value = Alike(value);
        Self {
            holder,
            name,
            value,
        }
    }
}

impl<'a> Leftovers<'a> {
    pub fn new(schema: &Value, new: &Value, stored: &'a Value) -> Self {
        let mut surplus = HashMap::<_, Cell<isize>>::new();
        for_each_leftover(schema, stored, &mut |it| {
            *surplus.entry(it).or_default().get_mut() += 1
        });
        for_each_leftover(schema, new, &mut |it| {
            if let Some(count) = surplus.get(&it) {
                count.set(count.get() - 1);
            }
        });
        Self { surplus }
    }

    /// Whether a map or list under this very node of the schema had the value.
    pub fn has(&self, holder: &Value, name: Option<&str>, value: &Value) -> bool {
        self.surplus
            .contains_key(&Leftover::new(holder, name, value))
    }

    /// Whether it did, and the new object has the value there more often.
    pub fn is_multiplied(&self, holder: &Value, name: Option<&str>, value: &Value) -> bool {
        let count = self.surplus.get(&Leftover::new(holder, name, value));
        count.is_some_and(|it| it.get() < 0)
    }

    /// Calls `found` with each forbidden null in `new` that the write has only kept.
    pub fn for_each_kept_null(&self, schema: &Value, new: &Value, mut found: impl FnMut(&Value)) {
        for_each_leftover(schema, new, &mut |it| {
            if it.value.0.is_null() && self.surplus.get(&it).is_some_and(|count| count.get() >= 0) {
                found(it.value.0);
            }
        });
    }
}

fn for_each_leftover<'a>(holder: &Value, value: &'a Value, found: &mut impl FnMut(Leftover<'a>)) {
    let items = items(value).map(|it| (None, it.0, Some(&holder["items"])));
    let members =
        members(value).map(|(name, it)| (Some(&**name), it.0, schema_of_member(holder, name)));
    for (name, inner, schema) in items.chain(members) {
        match schema {
            Some(schema) if !inner.is_null() || schema["nullable"] == true => {
                for_each_leftover(schema, inner, found);
            }
            None if holder["x-kubernetes-preserve-unknown-fields"] == true => {}
            _ => found(Leftover::new(holder, name, inner)),
        }
    }
}

/// Whether a list with this schema tells its items apart by some of their members.
pub(super) fn has_keys(list: &Value) -> bool {
    list["x-kubernetes-list-type"] == "map"
}

/// What no two items of a list may share, if its schema says so. A missing member counts as its default.
pub(super) fn key_of_item(list: &Value, item: &Value) -> Option<Value> {
    let member = |name: &str| {
        let own = item.get(name).filter(|it| !it.is_null());
        own.or(list["items"]["properties"][name].get("default"))
            .cloned()
    };
    let mut key = match list["x-kubernetes-list-type"].as_str()? {
        "set" => item.clone(),
        "map" => {
            let names = list["x-kubernetes-list-map-keys"].as_array()?.iter();
            let names = names.filter_map(Value::as_str);
            names.filter_map(|it| Some((it, member(it)?))).collect()
        }
        _ => return None,
    };
    make_whole_numbers_integers(&mut key);
    Some(key)
}

/// A value that equals another however their whole numbers are spelled.
#[derive(Eq)]
struct Alike<'a>(&'a Value);

impl PartialEq for Alike<'_> {
    fn eq(&self, other: &Self) -> bool {
        match (self.0, other.0) {
            (Value::Number(own), Value::Number(other)) => plain(own) == plain(other),
            (Value::Array(_), Value::Array(_)) => items(self.0).eq(items(other.0)),
            (Value::Object(_), Value::Object(_)) => members(self.0).eq(members(other.0)),
            (own, other) => own == other,
        }
    }
}

impl Hash for Alike<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self.0 {
            Value::Number(number) => plain(number).hash(state),
            Value::Array(all) => {
                ('[', all.len()).hash(state);
                items(self.0).for_each(|it| it.hash(state));
            }
            Value::Object(all) => {
                ('{', all.len()).hash(state);
                members(self.0).for_each(|it| it.hash(state));
            }
            other => other.hash(state),
        }
    }
}

fn plain(number: &Number) -> Value {
    let mut value = number.clone().into();
    make_whole_numbers_integers(&mut value);
    value
}

fn items(list: &Value) -> impl Iterator<Item = Alike<'_>> {
    list.as_array().into_iter().flatten().map(Alike)
}

fn members(map: &Value) -> impl Iterator<Item = (&String, Alike<'_>)> {
    let all = map.as_object().into_iter().flatten();
    all.map(|(name, it)| (name, Alike(it)))
}
