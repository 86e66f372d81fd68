//! A command of the log is refused, or encodes back to itself. Bases and packed values leave a sound state.
#![no_main]

mod state;

use tidemark_kv::validate;
use tidemark_mvcc::Command;

const FORMAT_VERSION: u8 = 1;

libfuzzer_sys::fuzz_target!(|commands: Vec<(u8, &[u8])>| {
    let mut machine = state::sample();
    for (kind, message) in commands {
        let Ok(command) = Command::decode([&[FORMAT_VERSION, kind % 16], message].concat().into())
        else {
            continue;
        };
        assert_eq!(Command::decode(command.encode()).unwrap(), command);
        let may_be_proposed = match &command {
            Command::VouchedTxn(_, txn) | Command::PackedTxn(txn) => {
                validate::txn(txn, validate::TxnLimit::DEFAULT).is_ok()
            }
            other => matches!(
                other,
                Command::Rebase(_) | Command::Trim(_) | Command::BeginTimeline(_)
            ),
        };
        if may_be_proposed {
            _ = machine.apply(command, 1);
        }
    }
    state::check(machine);
});
