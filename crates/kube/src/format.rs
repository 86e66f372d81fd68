//! What an answer shows of each object, and the bytes that it is written in.

use std::fmt;

/// How objects are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Format {
    /// What is shown of each.
    pub shape: Shape,
    /// What it is written in. Tables are always JSON.
    pub encoding: Encoding,
}

/// What is shown of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Shape {
    /// The whole object.
    Object,
    /// `PartialObjectMetadata`.
    Metadata,
    /// The row that kubectl prints.
    Table(IncludeObject),
}

/// What each row of a table carries beside its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IncludeObject {
    /// Nothing.
    None,
    /// The object's metadata.
    Metadata,
    /// The whole object.
    Object,
}

/// The encodings that are read from storage and sent to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Encoding {
    /// Any kind can be JSON.
    Json,
    /// What kube-apiserver stores, and Go clients ask for, for the kinds built into Kubernetes.
    Protobuf,
}

impl Format {
    /// `shape` as JSON.
    pub const fn json(shape: Shape) -> Self {
        Self {
            shape,
            encoding: Encoding::Json,
        }
    }

    /// Whether it is a table. Its ages depend on the time, so its bytes cannot be shared.
    pub fn is_table(self) -> bool {
        matches!(self.shape, Shape::Table(_))
    }

    pub(crate) fn in_other_encoding(self) -> Self {
        let encoding = match self.encoding {
            Encoding::Json => Encoding::Protobuf,
            Encoding::Protobuf => Encoding::Json,
        };
        Self { encoding, ..self }
    }
}

impl Encoding {
    /// The `Content-Type` of a get, a list or an error.
    pub const fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Protobuf => "application/vnd.kubernetes.protobuf",
        }
    }

    /// The `Content-Type` of a watch.
    pub const fn watch_content_type(self) -> &'static str {
        match self {
            Self::Json => self.content_type(),
            Self::Protobuf => "application/vnd.kubernetes.protobuf;stream=watch",
        }
    }
}

impl fmt::Display for Encoding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Json => "JSON",
            Self::Protobuf => "protobuf",
        })
    }
}
