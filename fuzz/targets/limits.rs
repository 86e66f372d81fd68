//! A file of limits is taken or refused, and either way each line that is named lies in the file.
#![no_main]

libfuzzer_sys::fuzz_target!(|rest: &str| {
    let text = format!("[[limit]]\nusers=['a']\n{rest}");
    let lines = 1..=text.split('\n').count();
    match tidemark_clients::parse_limits(&text) {
        Ok(rules) => assert!(rules.iter().all(|(line, _)| lines.contains(line))),
        Err(error) => {
            let error = error.to_string();
            let (line, _) = error["line ".len()..].split_once(':').unwrap();
            assert!(lines.contains(&line.parse().unwrap()));
        }
    }
});
