//! The four calls that `raft-proto`'s build script makes, on a parser written in Rust.
//!
//! The published `protobuf-build` runs a `protoc` binary that it bundles for six platforms, and
//! fails on the rest, Apple silicon among them. The workspace patches it with this crate.

use std::path::PathBuf;
use std::{env, fs};

use protobuf_codegen_pure::Codegen;

/// Generates `$OUT_DIR/protos/mod.rs`.
#[derive(Default)]
pub struct Builder {
    files: Vec<PathBuf>,
    includes: Vec<String>,
}

impl Builder {
    /// A builder with no inputs.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes every file in `directory` as an input.
    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        let files =
            fs::read_dir(directory).and_then(|files| files.map(|file| Ok(file?.path())).collect());
        self.files = files.expect("the directory of declarations is readable");
        self
    }

    /// Sets where imports are looked for.
    pub fn includes(&mut self, directories: &[String]) -> &mut Self {
        self.includes = directories.to_vec();
        self
    }

    /// Changes nothing, since the parser has those declarations built in.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    /// Writes a module for each input, and `mod.rs`.
    pub fn generate(&self) {
        let output = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it")).join("protos");
        fs::create_dir_all(&output).expect("the output directory is writable");
        Codegen::new()
            .out_dir(&output)
            .includes(&self.includes)
            .inputs(&self.files)
            .run()
            .expect("valid declarations");
        let stems = self.files.iter().filter_map(|file| file.file_stem());
        let modules: String = stems
            .map(|stem| format!("pub mod {};\n", stem.display()))
            .collect();
        fs::write(output.join("mod.rs"), modules).expect("the output directory is writable");
    }
}
