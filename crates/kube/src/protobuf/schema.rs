//! What the fields of Kubernetes' messages mean, read from the generated `schema.txt`.
//!
//! The `.proto` files would not do. Only the Go types say which zero values JSON leaves out, and
//! which messages it inlines.

use std::collections::HashMap;
use std::sync::LazyLock;

/// Every field number in the table is below this.
pub(super) const NUMBERS: usize = 64;

/// The messages that have a JSON form of their own, in the syntax of `schema.txt`.
const SPECIAL: [(&str, Form, &str); 6] = [
    ("Time", Form::Time, TIMESTAMP),
    ("MicroTime", Form::MicroTime, TIMESTAMP),
    ("Quantity", Form::Quantity, "1 text string value never"),
    ("RawJSON", Form::RawJson, "1 raw bytes value never"),
    ("Strings", Form::Strings, "1 items string list never"),
    (
        "IntOrString",
        Form::IntOrString,
        "1 type int64 value never\n2 number int32 value never\n3 text string value never",
    ),
];
const TIMESTAMP: &str = "1 seconds int64 value never\n2 nanos int32 value never";

pub(super) static SCHEMA: LazyLock<Schema> =
    LazyLock::new(|| Schema::parse(include_str!("schema.txt")));

#[derive(Default)]
pub(super) struct Schema {
    pub messages: Vec<Message>,
    by_name: HashMap<&'static str, MessageId>,
    /// The entries of maps, by the type of their values.
    entries: HashMap<Type, MessageId>,
    /// By `apiVersion` and `kind`.
    kinds: HashMap<(&'static str, &'static str), MessageId>,
}

/// A position in [`Schema::messages`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MessageId(pub(super) u16);

#[derive(Default)]
pub(super) struct Message {
    pub name: &'static str,
    pub form: Form,
    /// In the order of JSON.
    pub fields: Vec<Field>,
    /// Each field's position in `fields`, at its number. This is the order of protobuf.
    pub by_number: Vec<Option<u8>>,
    /// The members of its JSON object: its fields, with each inlined one replaced by its members.
    pub members: Vec<Field>,
    /// A bit for each position in `fields`, unless JSON surely leaves that field out when it is absent.
    pub shown_if_absent: u64,
    /// The members that have another strategy than the usual one.
    patch_strategies: Vec<(&'static str, PatchStrategy)>,
}

/// What a strategic merge patch does with a member that the object has too.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PatchStrategy {
    /// It merges an object, and replaces a list.
    Usual,
    Replace,
    /// It merges a list, by this member of the items unless they are strings.
    Merge(Option<&'static str>),
}

/// What a strategic merge patch needs to know of a member.
#[derive(Clone, Copy)]
pub(crate) struct MemberRule {
    pub strategy: PatchStrategy,
    /// Its type, or that of its items, if that has named members.
    pub message: Option<MessageId>,
}

/// What a message looks like in JSON.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Form {
    /// An object of its fields.
    #[default]
    Object,
    /// One member of a map: field 1 is the name and field 2 the value.
    Entry,
    /// RFC 3339 in whole seconds, or null.
    Time,
    /// RFC 3339 with six decimals, or null.
    MicroTime,
    /// A string.
    Quantity,
    /// A number or a string.
    IntOrString,
    /// Whatever JSON it holds.
    RawJson,
    /// An array of strings.
    Strings,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Field {
    pub number: usize,
    /// Empty if the field is inlined.
    pub name: &'static str,
    /// For a map, the message of its entries.
    pub kind: Type,
    pub count: Count,
    /// Whether JSON leaves it out when it is absent or, unless it is a pointer, zero.
    pub is_optional: bool,
    /// Its position in [`Message::members`]; if it is inlined, that of its first member.
    pub member: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Type {
    String,
    Bytes,
    Bool,
    Int32,
    Int64,
    Message(MessageId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Count {
    /// Go writes it to protobuf even when it is zero.
    Value,
    /// Go writes it only if it is set.
    Pointer,
    List,
    Map,
}

impl MessageId {
    /// The message of a kind, if Kubernetes has one.
    pub(crate) fn of_kind(api_version: &str, kind: &str) -> Option<Self> {
        SCHEMA.kinds.get(&(api_version, kind)).copied()
    }

    /// One of the messages that every answer may need, such as `meta/v1.ListMeta`.
    pub(crate) fn named(name: &str) -> Self {
        SCHEMA.by_name[name]
    }

    /// Whether its JSON object has a member of this name.
    pub(crate) fn has_member(self, name: &str) -> bool {
        self.get().members.iter().any(|it| it.name == name)
    }

    /// `None` if its JSON object has no member of this name.
    pub(crate) fn rule_for(self, name: &str) -> Option<MemberRule> {
        let own = self.get();
        let message = match own.members.iter().find(|it| it.name == name)?.kind {
            Type::Message(message) if message.get().form == Form::Object => Some(message),
            _ => None,
        };
        let strategy = own.patch_strategies.iter().find(|(it, _)| *it == name);
        let strategy = strategy.map_or(PatchStrategy::Usual, |(_, it)| *it);
        Some(MemberRule { strategy, message })
    }

    pub(super) fn get(self) -> &'static Message {
        &SCHEMA.messages[usize::from(self.0)]
    }
}

impl Message {
    pub fn position(&self, number: usize) -> Option<usize> {
        self.by_number.get(number).copied()?.map(usize::from)
    }
}

impl Field {
    pub fn inlined(&self) -> Option<MessageId> {
        match self.kind {
            Type::Message(message) if self.name.is_empty() => Some(message),
            _ => None,
        }
    }
}

impl Type {
    pub fn is_varint(self) -> bool {
        matches!(self, Self::Bool | Self::Int32 | Self::Int64)
    }
}

impl Schema {
    /// The table is compiled in and covered by tests, so a fault in it panics.
    fn parse(table: &'static str) -> Self {
        let mut schema = Self::default();
        for (name, form, fields) in SPECIAL {
            let message = schema.id(name);
            schema.messages[usize::from(message.0)].form = form;
            schema.read(message, fields);
        }
        schema.read(MessageId(0), table);
        schema
    }

    fn read(&mut self, mut message: MessageId, text: &'static str) {
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let mut words = line.split(' ');
            match std::array::from_fn::<_, 5, _>(|_| words.next().unwrap_or_default()) {
                ["message", name, ..] => message = self.id(name),
                ["kind", api_version, kind, name, _] => {
                    let message = self.id(name);
                    self.kinds.insert((api_version, kind), message);
                }
                ["retired", number, ..] => {
                    let number: usize = number.parse().expect("it is a field's number");
                    let numbers = &mut self.messages[usize::from(message.0)].by_number;
                    numbers.resize(numbers.len().max(number + 1), None);
                }
                words => {
                    let field = self.field(words);
                    self.add(message, field);
                    self.add_patch_strategy(message, field, line.split(' ').nth(5));
                }
            }
        }
    }

    fn field(&mut self, [number, name, kind, count, omitted]: [&'static str; 5]) -> Field {
        let kind = match kind {
            "string" => Type::String,
            "bytes" => Type::Bytes,
            "bool" => Type::Bool,
            "int32" => Type::Int32,
            "int64" => Type::Int64,
            message => Type::Message(self.id(message)),
        };
        let (count, kind) = match count {
            "value" => (Count::Value, kind),
            "pointer" => (Count::Pointer, kind),
            "list" => (Count::List, kind),
            "map" => (Count::Map, Type::Message(self.entry(kind))),
            other => panic!("the schema table has the count {other:?}"),
        };
        Field {
            number: number.parse().expect("a field starts with its number"),
            name: name.trim_start_matches('-'),
            kind,
            count,
            is_optional: omitted != "never",
            member: 0,
        }
    }

    fn add(&mut self, to: MessageId, mut field: Field) {
        assert!(
            field.number < NUMBERS,
            "{} is numbered too high",
            field.name
        );
        let members = match field.inlined() {
            Some(inlined) => self.messages[usize::from(inlined.0)].members.clone(),
            None => vec![field],
        };
        let message = &mut self.messages[usize::from(to.0)];
        field.member = message.members.len();
        message.members.extend(members);
        let numbers = message.by_number.len().max(field.number + 1);
        message.by_number.resize(numbers, None);
        message.by_number[field.number] = Some(message.fields.len() as u8);
        let was_null =
            field.count != Count::Value && super::former_nulls::ALL.contains(&field.name);
        let may_show = !field.is_optional || field.inlined().is_some() || was_null;
        message.shown_if_absent |= u64::from(may_show) << message.fields.len();
        message.fields.push(field);
    }

    fn add_patch_strategy(&mut self, to: MessageId, field: Field, word: Option<&'static str>) {
        let strategies = match (field.inlined(), word) {
            (Some(inlined), _) => self.messages[usize::from(inlined.0)]
                .patch_strategies
                .clone(),
            (None, None) => return,
            (None, Some("replace")) => vec![(field.name, PatchStrategy::Replace)],
            (None, Some(word)) => vec![(
                field.name,
                PatchStrategy::Merge(word.strip_prefix("merge:")),
            )],
        };
        (self.messages[usize::from(to.0)].patch_strategies).extend(strategies);
    }

    /// A message may be named before its fields are given, since some contain themselves.
    fn id(&mut self, name: &'static str) -> MessageId {
        if let Some(&known) = self.by_name.get(name) {
            return known;
        }
        let message = self.push(name, Form::Object);
        self.by_name.insert(name, message);
        message
    }

    fn entry(&mut self, kind: Type) -> MessageId {
        if let Some(&known) = self.entries.get(&kind) {
            return known;
        }
        let entry = self.push("a map entry", Form::Entry);
        self.read(entry, "1 key string value never");
        let value = self.field(["2", "value", "string", "value", "never"]);
        self.add(entry, Field { kind, ..value });
        self.entries.insert(kind, entry);
        entry
    }

    fn push(&mut self, name: &'static str, form: Form) -> MessageId {
        self.messages.push(Message {
            name,
            form,
            ..Message::default()
        });
        MessageId(self.messages.len() as u16 - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Definition;

    /// `assumed` holds the pairs that are being compared already, since a message may contain itself.
    fn is_same(a: MessageId, b: MessageId, assumed: &mut Vec<(MessageId, MessageId)>) -> bool {
        if a == b || assumed.contains(&(a, b)) {
            return true;
        }
        assumed.push((a, b));
        let (a, b) = (a.get(), b.get());
        let mut has_counterpart = |own: &Field| {
            let Some(other) = b.position(own.number).map(|position| b.fields[position]) else {
                return false;
            };
            (own.name, own.count, own.is_optional) == (other.name, other.count, other.is_optional)
                && match (own.kind, other.kind) {
                    (Type::Message(own), Type::Message(other)) => is_same(own, other, assumed),
                    (own, other) => own == other,
                }
        };
        // The one message whose next version dropped fields. Conversion leaves out what lies in a gap.
        let dropped: &[usize] = match b.name {
            "certificates/v1beta1.PodCertificateRequestSpec" => &[9, 10],
            _ => &[],
        };
        let is_in_gap = |&number: &usize| {
            b.position(number).is_some() && a.by_number.get(number) == Some(&None)
        };
        a.form == b.form
            && dropped.iter().all(is_in_gap)
            && a.fields.len() + dropped.len() == b.fields.len()
            && a.fields.iter().all(&mut has_counterpart)
    }

    #[test]
    fn built_in_kinds_are_in_the_table_and_their_equivalent_versions_have_the_same_fields() {
        // These two are stored as JSON, and their Go types are not in k8s.io/api.
        let is_elsewhere = |kind: &str| matches!(kind, "CustomResourceDefinition" | "APIService");
        for kind in Definition::all_built_in()
            .iter()
            .filter(|it| !is_elsewhere(&it.kind))
        {
            let message = |version| {
                MessageId::of_kind(&kind.api_version(version), &kind.kind).expect(&kind.kind)
            };
            let own = message(&kind.version);
            for version in &kind.equivalent_versions {
                assert!(
                    is_same(own, message(version), &mut Vec::new()),
                    "{} {version}",
                    kind.kind
                );
            }
        }
    }
}
