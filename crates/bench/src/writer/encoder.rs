//! An outside program that turns JSON into the form that a peer prefers to store.

use std::io::{BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use parking_lot::Mutex;

/// Objects go to the program's input and come back on its output, each after its length as four
/// big-endian bytes. One copy runs for each thread that needs it at once.
pub struct Encoder {
    program: PathBuf,
    idle: Mutex<Vec<(Child, BufReader<ChildStdout>)>>,
}

impl Encoder {
    pub fn new(program: PathBuf) -> Self {
        Self {
            program,
            idle: Mutex::default(),
        }
    }

    pub fn encode(&self, json: &str) -> Result<Vec<u8>> {
        self.exchange(json)
            .with_context(|| format!("encoder {}", self.program.display()))
    }

    fn exchange(&self, json: &str) -> Result<Vec<u8>> {
        let idle = self.idle.lock().pop();
        let (mut child, mut output) = match idle {
            Some(running) => running,
            None => {
                let mut child = Command::new(&self.program)
                    .stdin(Stdio::piped())
                    .stdout(Stdio::piped())
                    .spawn()?;
                let output = BufReader::new(child.stdout.take().expect("piped"));
                (child, output)
            }
        };
        let framed = [&(json.len() as u32).to_be_bytes(), json.as_bytes()].concat();
        child.stdin.as_mut().expect("piped").write_all(&framed)?;
        let mut length = [0; 4];
        output.read_exact(&mut length)?;
        let mut value = vec![0; u32::from_be_bytes(length) as usize];
        output.read_exact(&mut value)?;
        self.idle.lock().push((child, output));
        Ok(value)
    }
}
