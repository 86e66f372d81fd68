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

/// For each of the `new` items of a list without keys, the stored one that it may be: an equal one, or
/// else the one at its index. No stored item stands for two.
pub(super) fn pair_without_keys<'a>(
    new: &[Value],
    stored: Option<&'a Value>,
) -> Vec<Option<&'a Value>> {
    let Some(stored) = stored.and_then(Value::as_array) else {
        return vec![None; new.len()];
    };
    let mut indexes = HashMap::<_, Vec<usize>>::new();
    for (index, item) in stored.iter().enumerate().rev() {
        indexes.entry(Alike(item)).or_default().push(index);
    }
    let mut unpaired = Vec::from_iter(stored.iter().map(Some));
    // Of several equal items, those that are still in their places come first.
    let mut paired =
        Vec::from_iter(new.iter().enumerate().map(|(index, item)| {
            (unpaired.get_mut(index)?).take_if(|stored| is_same(item, stored))
        }));
    for (item, pair) in new.iter().zip(&mut paired).filter(|(_, it)| it.is_none()) {
        if let Some(equal) = indexes.get_mut(&Alike(item)) {
            *pair = std::iter::from_fn(|| equal.pop()).find_map(|it| unpaired[it].take());
        }
    }
    for (pair, in_place) in paired.iter_mut().zip(unpaired) {
        *pair = pair.or(in_place);
    }
    paired
}

/// The fields of a stored object that an earlier schema had, and this one lacks. Nothing says for sure
/// what has become of an item of a list or map, so a write may keep these in any item. Only their number
/// shows that it has added one.
#[derive(Default)]
pub(super) struct DroppedFields<'a> {
    /// How many more of each the stored object has than the new one.
    surplus: HashMap<DroppedField<'a>, Cell<isize>>,
}

#[derive(PartialEq, Eq, Hash)]
struct DroppedField<'a> {
    /// The node of the schema for the map that holds it.
    holder: *const Value,
    name: &'a str,
    value: Alike<'a>,
}

impl<'a> DroppedField<'a> {
    fn new(holder: &Value, name: &'a str, value: &'a Value) -> Self {
        let value = Alike(value);
        Self {
            holder,
            name,
            value,
        }
    }
}

impl<'a> DroppedFields<'a> {
    pub fn new(schema: &Value, new: &Value, stored: &'a Value) -> Self {
        let mut surplus = HashMap::<_, Cell<isize>>::new();
        for_each_dropped(schema, stored, &mut |it| {
            *surplus.entry(it).or_default().get_mut() += 1
        });
        for_each_dropped(schema, new, &mut |it| {
            if let Some(count) = surplus.get(&it) {
                count.set(count.get() - 1);
            }
        });
        Self { surplus }
    }

    /// Whether a map under this very node of the schema had the value.
    pub fn has(&self, holder: &Value, name: &str, value: &Value) -> bool {
        self.surplus
            .contains_key(&DroppedField::new(holder, name, value))
    }

    /// Whether it did, and the new object has the value there more often.
    pub fn is_multiplied(&self, holder: &Value, name: &str, value: &Value) -> bool {
        let count = self.surplus.get(&DroppedField::new(holder, name, value));
        count.is_some_and(|it| it.get() < 0)
    }
}

fn for_each_dropped<'a>(
    holder: &Value,
    value: &'a Value,
    found: &mut impl FnMut(DroppedField<'a>),
) {
    items(value).for_each(|it| for_each_dropped(&holder["items"], it.0, found));
    for (name, Alike(member)) in members(value) {
        match schema_of_member(holder, name) {
            Some(schema) => for_each_dropped(schema, member, found),
            None if holder["x-kubernetes-preserve-unknown-fields"] == true => {}
            None => found(DroppedField::new(holder, name, member)),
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
