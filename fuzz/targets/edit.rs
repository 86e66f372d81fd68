//! The ways in which a file is damaged.

/// An offset, and what to do there.
#[derive(Debug, arbitrary::Arbitrary)]
pub struct Edit<'a>(u16, Change<'a>);

#[derive(Debug, arbitrary::Arbitrary)]
enum Change<'a> {
    Overwrite(&'a [u8]),
    /// Bytes from elsewhere in the file, which can be whole records with the right salt.
    CopyFrom(u16, u8),
    Truncate,
}

impl Edit<'_> {
    pub fn apply(&self, file: &mut Vec<u8>) {
        let within = |offset: u16| usize::from(offset) % (file.len() + 1);
        let start = within(self.0);
        let bytes = match self.1 {
            Change::Overwrite(bytes) => bytes.to_vec(),
            Change::CopyFrom(source, length) => {
                let rest = &file[within(source)..];
                rest[..rest.len().min(length.into())].to_vec()
            }
            Change::Truncate => return file.truncate(start),
        };
        file.splice(start..file.len().min(start + bytes.len()), bytes);
    }
}
