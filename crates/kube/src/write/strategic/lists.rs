//! How a strategic merge patch merges two lists, and in which order it leaves the items.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::mem::discriminant;

use serde_json::Value;

use super::{
    Members, PATCH, SET_ORDER, has_directive, inapplicable, refuse_replacements, remove_inside,
    unknown_directive,
};
use crate::protobuf::{MemberRule, PatchStrategy};
use crate::status::Status;
use crate::write::budget::{Budget, size_of_value};

/// What an item takes in the tables of one merge, beside its key.
const ITEM_COST: usize = 128;
const NO_SCALARS: &str = "a list with no merge key must hold only strings, or only numbers";

/// What tells an item from the others: its merge key, or the item itself in a list of strings. Items
/// may share one, as two ports do that differ only in their protocols.
type Key = Value;

/// The place of the first item with each key.
struct Places<'a>(HashMap<&'a Key, usize>);

impl<'a> Places<'a> {
    fn of(keys: &'a [Key]) -> Self {
        Self(
            keys.iter()
                .enumerate()
                .rev()
                .map(|(nth, it)| (it, nth))
                .collect(),
        )
    }

    fn get(&self, key: &Key) -> Option<usize> {
        self.0.get(key).copied()
    }
}

/// Merges `patch` into `list`, or replaces that, as its `rule` says.
///
/// Returns the keys by which [`SET_ORDER`] judges what the list's order was. kube-apiserver edits the
/// list in place, so there a new item counts as an old one if it has taken the room of a deleted one.
pub(super) fn merge(
    list: &mut Vec<Value>,
    patch: Vec<Value>,
    rule: MemberRule,
    budget: &mut Budget,
) -> Result<Option<Vec<Key>>, Status> {
    if !matches!(rule.strategy, PatchStrategy::Merge(_)) {
        *list = patch;
        return Ok(None);
    } else if merge_key(rule).is_none() {
        require_like_scalars(list, &patch)?;
    }
    let (directives, patch): (Vec<_>, Vec<_>) = patch.into_iter().partition(has_directive);
    let (mut is_replaced, mut deleted) = (false, Vec::new());
    for item in directives {
        match item[PATCH].as_str() {
            Some("replace") => is_replaced = true,
            Some("delete") => deleted.push(item),
            _ => return Err(unknown_directive()),
        }
    }
    let (deleted, wanted) = (
        keys_of(&deleted, rule, budget)?,
        keys_of(&patch, rule, budget)?,
    );
    if is_replaced {
        *list = arranged(wanted.iter().cloned().zip(patch), &[], &wanted)?;
        return Ok(None);
    }
    let (room, deleted) = (list.len(), HashSet::<_>::from_iter(deleted));
    let old = keys_of(list, rule, budget)?.into_iter().zip(list.drain(..));
    let mut items = Vec::from_iter(old.filter(|(key, _)| !deleted.contains(key)));
    if merge_key(rule).is_none() {
        let mut seen = HashSet::new();
        items.retain(|(key, _)| seen.insert(key.clone()));
    }
    let former = Vec::from_iter(items.iter().map(|(key, _)| key.clone()));
    let mut places = Places::of(&former).0;
    for (key, new) in wanted.iter().zip(patch) {
        match (places.entry(key), new) {
            (Entry::Vacant(place), new) => {
                place.insert(items.len());
                items.push((key.clone(), new));
            }
            (Entry::Occupied(place), Value::Object(new)) => {
                let old = items[*place.get()].1.as_object_mut();
                super::merge(old.expect("it has a key"), new, rule.message, budget)?;
            }
            (Entry::Occupied(_), _) => {}
        }
    }
    let edited = Vec::from_iter(items.iter().take(room).map(|(key, _)| key.clone()));
    *list = arranged(items, &former, &wanted)?;
    Ok(merge_key(rule).map(|_| edited))
}

/// Merges `patch` into the list `name` of `object`, and gives the items the `order` of [`SET_ORDER`].
pub(super) fn merge_in_order(
    object: &mut Members,
    name: &str,
    patch: Option<Value>,
    order: &[Value],
    rule: MemberRule,
    budget: &mut Budget,
) -> Result<(), Status> {
    let as_list = |value| match value {
        Value::Array(items) => Ok(items),
        _ => Err(inapplicable(format!("{name} has an order, but is no list"))),
    };
    let old = object.remove(name).map(as_list).transpose()?;
    let patch = patch.map(as_list).transpose()?;
    if old.is_none() && patch.is_none() {
        return Ok(());
    } else if old.iter().chain(&patch).all(Vec::is_empty) {
        return Err(inapplicable(format!("{name} has an order, but no items")));
    }
    let order = keys_of(order, rule, budget)?;
    check_order(name, patch.as_deref().unwrap_or_default(), &order, rule)?;
    let mut former = keys_of(old.as_deref().unwrap_or_default(), rule, budget)?;
    let items = match (old, patch) {
        (Some(mut items), Some(patch)) => {
            former = merge(&mut items, patch, rule, budget)?.unwrap_or(former);
            items
        }
        (None, Some(patch)) => {
            let mut items = Value::Array(patch);
            refuse_replacements(name, &items)?;
            remove_inside(&mut items, has_directive, |_| false);
            as_list(items)?
        }
        (items, None) => items.unwrap_or_default(),
    };
    let items = keys_of(&items, rule, budget)?.into_iter().zip(items);
    object.insert(name.into(), arranged(items, &former, &order)?.into());
    Ok(())
}

/// Removes each of `unwanted` from a list of strings.
pub(super) fn remove_scalars(
    list: &mut Vec<Value>,
    unwanted: &[Value],
    budget: &mut Budget,
) -> Result<(), Status> {
    budget.spend(list.iter().map(cost_of).sum())?;
    require_like_scalars(list, unwanted)?;
    let unwanted = HashSet::<_>::from_iter(unwanted);
    list.retain(|it| !unwanted.contains(it));
    Ok(())
}

fn require_like_scalars(list: &[Value], patch: &[Value]) -> Result<(), Status> {
    let mut all = list.iter().chain(patch);
    let first = all.clone().next().map(discriminant);
    match all.all(|it| is_scalar(it) && Some(discriminant(it)) == first) {
        true => Ok(()),
        false => Err(inapplicable(NO_SCALARS)),
    }
}

/// The items that a patch brings must all be in its `order`, and come in that order.
fn check_order(name: &str, patch: &[Value], order: &[Key], rule: MemberRule) -> Result<(), Status> {
    let mut rest = order.iter();
    if patch.iter().any(|it| it[PATCH] == "replace") {
        return Err(inapplicable(format!(
            "{name} is both replaced and given an order"
        )));
    }
    for item in patch.iter().filter(|it| !has_directive(it)) {
        let key = key_of(item, rule)?;
        if !order.is_empty() && !rest.any(|it| it == key) {
            let why = format!("the items of {name} are not in the order of {SET_ORDER}/{name}");
            return Err(inapplicable(why));
        }
    }
    Ok(())
}

/// Gives the items that the patch names the `wanted` order, and the others their `former` one. One of
/// the others goes ahead of the next named item only if it was ahead of that before.
fn arranged(
    items: impl IntoIterator<Item = (Key, Value)>,
    former: &[Key],
    wanted: &[Key],
) -> Result<Vec<Value>, Status> {
    let (former, wanted) = (Places::of(former), Places::of(wanted));
    let (mut named, mut others) = (Vec::new(), Vec::new());
    for (key, item) in items {
        match (wanted.get(&key), former.get(&key)) {
            (Some(place), was) => named.push((place, was, item)),
            (None, Some(was)) => others.push((was, item)),
            (None, None) => return Err(inapplicable(format!("a new item is not in {SET_ORDER}"))),
        }
    }
    named.sort_by_key(|(place, ..)| *place);
    others.sort_by_key(|(was, _)| *was);
    let (mut all, mut others) = (Vec::new(), others.into_iter().peekable());
    for (_, was, item) in named {
        while let Some((_, other)) = others.next_if(|(place, _)| Some(*place) < was) {
            all.push(other);
        }
        all.push(item);
    }
    all.extend(others.map(|(_, it)| it));
    Ok(all)
}

/// Each merge pays for the whole list, since a patch may come back to the same one again and again.
fn keys_of(items: &[Value], rule: MemberRule, budget: &mut Budget) -> Result<Vec<Key>, Status> {
    let paid_key = |item| {
        let key = key_of(item, rule)?;
        budget.spend(cost_of(key)).map(|()| key.clone())
    };
    items.iter().map(paid_key).collect()
}

fn key_of(item: &Value, rule: MemberRule) -> Result<&Key, Status> {
    let key = merge_key(rule).map_or(item, |name| &item[name]);
    Some(key)
        .filter(|it| is_scalar(it))
        .ok_or_else(|| match merge_key(rule) {
            Some(name) => inapplicable(format!("an item of a list lacks its merge key, {name:?}")),
            None => inapplicable(NO_SCALARS),
        })
}

fn merge_key(rule: MemberRule) -> Option<&'static str> {
    match rule.strategy {
        PatchStrategy::Merge(key) => key,
        _ => None,
    }
}

/// A merge makes up to three copies of a key.
fn cost_of(key: &Key) -> usize {
    ITEM_COST + 3 * size_of_value(key)
}

fn is_scalar(value: &Value) -> bool {
    matches!(value, Value::String(_) | Value::Number(_) | Value::Bool(_))
}
