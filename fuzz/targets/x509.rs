//! We trust the same well-formed chains as Go. Of the others we trust none that Go parses and refuses.
//! Go's parser is stricter about tags: see journal/bugs/malformed_certificate_read_in_part.md.
//! The input describes a root and the certificates below it, which are then really signed.
#![no_main]

mod certificates;

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use certificates::Certificate;
use rustls_pki_types::{CertificateDer, UnixTime};
use tidemark_net::{Authorities, Chain, Subject};

const NOW: Duration = Duration::from_secs(1_900_000_000);

/// It ends when this process does, and its input closes.
static GO: LazyLock<Mutex<Child>> = LazyLock::new(|| {
    let mut go = Command::new("go");
    go.args(["run", "."]);
    go.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/go_verifier"));
    let child = go.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    child.expect("this target needs Go").into()
});

fn verdict_of_go(chain: &str) -> Result<(), String> {
    let (mut go, mut refusal) = (GO.lock().unwrap(), String::new());
    writeln!(go.stdin.as_mut().unwrap(), "{chain}").unwrap();
    let mut verdicts = BufReader::new(go.stdout.as_mut().unwrap());
    assert!(verdicts.read_line(&mut refusal).unwrap() > 0, "Go exited");
    (refusal == "\n").then_some(()).ok_or(refusal)
}

libfuzzer_sys::fuzz_target!(|input: (Certificate, Certificate, Vec<Certificate>)| {
    let (root, client, intermediates) = &input;
    let downwards = [root].into_iter().chain(intermediates.iter().take(5));
    let downwards = Vec::from_iter(downwards.chain([client]));
    let issuers = [root].into_iter().chain(downwards.iter().copied());
    let signed = downwards
        .iter()
        .zip(issuers)
        .map(|(it, issuer)| it.signed(issuer));
    let mut all = Vec::from_iter(signed.map(CertificateDer::from));
    // A client shows its own certificate first.
    all[1..].rotate_right(1);

    _ = Subject::of(&all[1]);
    let (chain, now) = (
        Chain::new(&all[1..]).unwrap(),
        UnixTime::since_unix_epoch(NOW),
    );
    let ours = Authorities::new(&all[..1]).vouch_for(&chain, now);
    let is_well_formed = downwards.iter().all(|it| it.is_well_formed());
    if ours.is_ok() || is_well_formed {
        let chain = Vec::from_iter(all.iter().map(hex::encode)).join(" ");
        let go = verdict_of_go(&chain);
        let is_excused = !is_well_formed && go.as_ref().is_err_and(|it| it.contains("unparsable"));
        assert!(
            ours.is_ok() == go.is_ok() || is_excused,
            "we say {ours:?}, and Go {go:?}\n{chain}"
        );
    }
});
