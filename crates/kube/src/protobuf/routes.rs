//! The field numbers that lead to a collection's selectable fields.

use std::borrow::Cow;

use super::schema::{Count, Field, Form, MessageId, Type};
use super::wire::{Invalid, Payload, Reader};
use crate::decoded::Text;

/// The fields to follow in one message, at their numbers.
#[derive(Debug, Default)]
pub(crate) struct Routes(Vec<Step>);

#[derive(Debug, Default)]
enum Step {
    #[default]
    Skip,
    Enter(Routes),
    /// It is the collection's field at this position.
    Read(usize, Field),
}

impl Routes {
    /// The routes to these dotted paths of JSON members, and the positions of the paths that have
    /// none. Those lead into a map or end at anything but a plain value, and are read from the
    /// object's JSON.
    pub(crate) fn new<'a>(
        message: MessageId,
        paths: impl Iterator<Item = &'a str>,
    ) -> (Self, Vec<usize>) {
        let (mut routes, mut unrouted) = (Self::default(), Vec::new());
        for (position, path) in paths.enumerate() {
            if routes.add(message, path, position).is_none() {
                unrouted.push(position);
            }
        }
        (routes, unrouted)
    }

    fn add(&mut self, message: MessageId, path: &str, position: usize) -> Option<()> {
        let (name, rest) = path.split_once('.').unwrap_or((path, ""));
        let leads_there = |field: &&Field| match field.inlined() {
            Some(inlined) => inlined.get().members.iter().any(|it| it.name == name),
            None => field.name == name,
        };
        // A path that no object of this kind can have needs no route: it reads as its default.
        let Some(&field) = message.get().fields.iter().find(leads_there) else {
            return Some(());
        };
        match (field.count, field.kind) {
            (Count::List, _) | (_, Type::Message(_))
                if rest.is_empty() && field.inlined().is_none() =>
            {
                return None;
            }
            (Count::List, _) => {}
            (Count::Map, _) | (_, Type::Bytes) => return None,
            (_, Type::Message(inner)) if inner.get().form != Form::Object => return None,
            (_, Type::Message(inner)) => {
                let step = self.step(field.number);
                if let Step::Skip = step {
                    *step = Step::Enter(Self::default());
                }
                if let Step::Enter(routes) = step {
                    let rest = field.inlined().map_or(rest, |_| path);
                    routes.add(inner, rest, position)?;
                }
            }
            _ if rest.is_empty() => *self.step(field.number) = Step::Read(position, field),
            _ => {}
        }
        Some(())
    }

    fn step(&mut self, number: usize) -> &mut Step {
        self.0
            .resize_with(self.0.len().max(number + 1), Step::default);
        &mut self.0[number]
    }

    /// Sets each of `fields` that `message` has to the text that its JSON would show.
    pub(super) fn follow<'a>(
        &self,
        message: &'a [u8],
        fields: &mut [Option<Text<'a>>],
    ) -> Result<(), Invalid> {
        let mut reader = Reader(message);
        while let Some((number, payload)) = reader.field()? {
            match self.0.get(number) {
                Some(Step::Enter(routes)) => routes.follow(payload.bytes()?, fields)?,
                Some(Step::Read(position, field)) => fields[*position] = text(field, payload)?,
                Some(Step::Skip) | None => {}
            }
        }
        Ok(())
    }
}

fn text<'a>(field: &Field, payload: Payload<'a>) -> Result<Option<Text<'a>>, Invalid> {
    if field.is_optional && field.count == Count::Value && payload.is_zero() {
        return Ok(None);
    }
    let decimal = |number: i64| Cow::Owned(number.to_string().into_bytes());
    Ok(Some(match field.kind {
        Type::Bool if payload.varint()? == 0 => Cow::Borrowed(b"false"),
        Type::Bool => Cow::Borrowed(b"true"),
        Type::Int32 => decimal((payload.varint()? as i32).into()),
        Type::Int64 => decimal(payload.varint()? as i64),
        _ => Cow::Borrowed(payload.bytes()?),
    }))
}
