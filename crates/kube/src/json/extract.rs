//! One pass over a value that checks it and collects its labels, fields and layout.

use std::borrow::Cow;

use super::layout::{Layout, Span};
use super::outline::outline;
use super::paths::{PathTree, Role};
use super::repair::repair;
use super::scanner::{Scan, Scanner};
use crate::collection::Collection;
use crate::decoded::{Defect, Object, pack};

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

pub(crate) fn decode(collection: &Collection, value: &[u8]) -> Result<Object, Defect> {
    let mut scanner = Scanner::new(value);
    if value.starts_with(BYTE_ORDER_MARK) {
        scanner.at = BYTE_ORDER_MARK.len();
    }
    if scanner.peek() != b'{' {
        return Err(Defect::NotAnObject);
    }
    if !value.is_ascii() {
        std::str::from_utf8(value).map_err(|error| Defect::Unicode(error.valid_up_to() as u32))?;
    }
    // kube-apiserver ends what it stores with a line break.
    let containers = outline(value.trim_ascii_end()).unwrap_or_default();
    scanner.outline = &containers;

    let mut found = Findings {
        fields: vec![None; collection.fields.len()],
        ..Findings::default()
    };
    let start = scanner.at;
    scanner.multiline = false;
    found.members(&mut scanner, &collection.paths)?;
    found.layout.body = Span::from(start..scanner.at);
    found.layout.multiline = scanner.multiline;
    scanner.finish()?;

    found.labels.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    if found.needs_repair || found.labels.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        let repaired = repair(&value[start..], &collection.paths)?;
        let mut object = decode(collection, &repaired)?;
        object.layout.repaired = Some(Box::new(repaired));
        return Ok(object);
    }
    if found
        .layout
        .metadata
        .is_some_and(|metadata| !metadata.of(value).starts_with(b"{"))
    {
        return Err(Defect::Metadata);
    }
    Ok(Object {
        strings: found.strings(collection),
        layout: found.layout,
    })
}

type Text<'a> = Cow<'a, [u8]>;

#[derive(Default)]
struct Findings<'a> {
    fields: Vec<Option<Text<'a>>>,
    /// A label whose value is not a string has `None`, and cannot be selected by.
    labels: Vec<(Text<'a>, Option<Text<'a>>)>,
    layout: Layout,
    /// One bit for each node of the path tree.
    seen: u128,
    needs_repair: bool,
}

impl<'a> Findings<'a> {
    fn members(&mut self, scanner: &mut Scanner<'a>, parent: &PathTree) -> Scan {
        scanner.object(|scanner, name| match parent.child(&name) {
            Some(node) => self.member(scanner, node),
            None => scanner.skip(),
        })
    }

    fn member(&mut self, scanner: &mut Scanner<'a>, node: &PathTree) -> Scan {
        let first = scanner.peek();
        let start = scanner.at;
        match (first, node.field) {
            (b'{', _) if node.role == Role::Labels => self.labels(scanner)?,
            (b'{', _) => self.members(scanner, node)?,
            (b'"', Some(field)) => self.fields[field] = Some(scanner.text()?),
            (b't' | b'f' | b'-' | b'0'..=b'9', Some(field)) => {
                self.fields[field] = Some(scanner.bytes[scanner.value()?].into());
            }
            _ => scanner.skip()?,
        }
        let span = Span::from(start..scanner.at);
        self.needs_repair |= self.seen & 1 << node.id != 0 || node.is_blank(span.of(scanner.bytes));
        self.seen |= 1 << node.id;
        match node.role {
            Role::Metadata => self.layout.metadata = Some(span),
            Role::ResourceVersion => self.layout.resource_version = Some(span),
            Role::Required(member) => self.layout.mark_present(member),
            Role::Labels | Role::None => {}
        }
        Ok(())
    }

    fn labels(&mut self, scanner: &mut Scanner<'a>) -> Scan {
        self.labels.reserve(16);
        scanner.object(|scanner, name| {
            let value = match scanner.peek() {
                b'"' => Some(scanner.text()?),
                _ => scanner.skip().map(|()| None)?,
            };
            self.labels.push((name, value));
            Ok(())
        })
    }

    fn strings(&self, collection: &Collection) -> Box<[u8]> {
        let fields = self.fields.iter().zip(&collection.fields);
        let fields =
            fields.map(|(value, field)| value.as_deref().unwrap_or(field.default.as_bytes()));
        let labels = self
            .labels
            .iter()
            .filter_map(|(name, value)| Some([&**name, value.as_deref()?]));
        let all = fields.chain(labels.flatten());
        let mut strings = Vec::with_capacity(all.clone().map(|text| 1 + text.len()).sum());
        all.for_each(|text| pack(&mut strings, text));
        strings.into()
    }
}
