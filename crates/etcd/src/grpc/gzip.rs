//! Requests that their client has compressed. As in etcd, gzip is the one compression that is taken.

use std::io::Read;

use bytes::Bytes;
use flate2::bufread::GzDecoder;
use tonic::Status;

/// The length that `message` says it inflates to.
pub fn stated_length(message: &[u8]) -> Result<usize, Status> {
    match message
        .strip_prefix(b"\x1f\x8b")
        .and_then(<[u8]>::last_chunk)
    {
        Some(&length) => Ok(u32::from_le_bytes(length) as usize),
        None => Err(damaged()),
    }
}

/// Never takes more memory than `length`, whatever the message holds.
pub fn inflate(message: &[u8], length: usize) -> Result<Bytes, Status> {
    let (mut decoder, mut plain) = (GzDecoder::new(message), vec![0; length]);
    // Reading on to the end checks the sum.
    let rest = (decoder.read_exact(&mut plain)).and_then(|()| decoder.read(&mut [0]));
    match rest {
        Ok(0) if decoder.get_ref().is_empty() => Ok(plain.into()),
        _ => Err(damaged()),
    }
}

fn damaged() -> Status {
    Status::internal("tidemark: the request is not one whole gzip member")
}
