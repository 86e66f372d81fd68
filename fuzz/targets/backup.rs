//! A damaged backup is refused. With its checksum made to match, it is refused or gives a sound
//! state.
#![no_main]

mod edit;
mod state;

use std::io::Cursor;
use std::sync::LazyLock;

use sha2::{Digest, Sha256};
use tidemark_store::backup;

static INTACT: LazyLock<Vec<u8>> =
    LazyLock::new(|| backup::pieces(state::sample().state()).flatten().collect());

libfuzzer_sys::fuzz_target!(|edits: Vec<edit::Edit>| {
    let mut file = INTACT.clone();
    edits.iter().for_each(|edit| edit.apply(&mut file));
    assert_eq!(backup::read(Cursor::new(&file)).is_ok(), file == *INTACT);

    file.truncate(file.len().saturating_sub(Sha256::output_size()));
    file.extend(Sha256::digest(&file));
    if let Ok(machine) = backup::read(Cursor::new(&file)) {
        state::check(machine);
    }
});
