//! What gRPC's specification asks of a request's headers.

use std::time::Duration;

use axum::body::Body;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode, Version};
use tokio::time::Instant;
use tonic::Status;

const TIMEOUT: HeaderName = HeaderName::from_static("grpc-timeout");
const ENCODING: HeaderName = HeaderName::from_static("grpc-encoding");
const ACCEPT_ENCODING: HeaderName = HeaderName::from_static("grpc-accept-encoding");
/// A timeout has at most eight digits.
const MAX_TIMEOUT_VALUE: u128 = 99_999_999;
const UNITS: [(char, Duration); 6] = [
    ('n', Duration::from_nanos(1)),
    ('u', Duration::from_micros(1)),
    ('m', Duration::from_millis(1)),
    ('S', Duration::from_secs(1)),
    ('M', Duration::from_secs(60)),
    ('H', Duration::from_secs(3600)),
];

/// What the headers say about a call.
#[derive(Clone, Copy)]
pub struct Head {
    pub deadline: Option<Instant>,
    /// Whether a message may be marked as compressed.
    pub announces_gzip: bool,
}

/// Why a request is no call that can be served, and the HTTP status that says so.
pub struct Malformed(StatusCode, pub Status);

impl Head {
    /// The codes are those of etcd's gRPC library.
    pub fn of<B>(request: &Request<B>) -> Result<Self, Malformed> {
        let headers = request.headers();
        if !headers.get(CONTENT_TYPE).is_some_and(is_grpc) {
            let why = "tidemark: a call's content-type must be application/grpc";
            let status = Status::invalid_argument(why);
            return Err(Malformed(StatusCode::UNSUPPORTED_MEDIA_TYPE, status));
        }
        if request.version() != Version::HTTP_2 {
            let status = Status::internal("tidemark: gRPC needs HTTP/2");
            return Err(Malformed(StatusCode::HTTP_VERSION_NOT_SUPPORTED, status));
        }
        let announces_gzip = match headers.get(ENCODING).map(HeaderValue::as_bytes) {
            None | Some(b"" | b"identity") => false,
            Some(b"gzip") => true,
            Some(_) => {
                let why = "tidemark: a request may be compressed only with gzip";
                let mut status = Status::unimplemented(why);
                let gzip = HeaderValue::from_static("gzip");
                status.metadata_mut().as_mut().insert(ACCEPT_ENCODING, gzip);
                return Err(Malformed(StatusCode::OK, status));
            }
        };
        let deadline = match headers.get(TIMEOUT).map(parse_timeout) {
            None => None,
            Some(Some(Duration::ZERO)) => {
                let status = Status::deadline_exceeded("tidemark: the call's grpc-timeout is zero");
                return Err(Malformed(StatusCode::OK, status));
            }
            Some(Some(timeout)) => Instant::now().checked_add(timeout),
            Some(None) => {
                let why =
                    "tidemark: grpc-timeout must be up to 8 digits and one of H, M, S, m, u and n";
                return Err(Malformed(StatusCode::BAD_REQUEST, Status::internal(why)));
            }
        };
        Ok(Self {
            deadline,
            announces_gzip,
        })
    }
}

impl Malformed {
    pub fn into_http(self) -> Response<Body> {
        let mut response = self.1.into_http();
        *response.status_mut() = self.0;
        response
    }
}

fn is_grpc(content_type: &HeaderValue) -> bool {
    let rest = content_type.as_bytes().strip_prefix(b"application/grpc");
    matches!(rest, Some([] | [b'+' | b';', ..]))
}

fn parse_timeout(value: &HeaderValue) -> Option<Duration> {
    let text = value.to_str().ok()?.trim_ascii();
    let (digits, unit) =
        (UNITS.iter()).find_map(|&(name, unit)| Some((text.strip_suffix(name)?, unit)))?;
    let is_plain = digits.len() <= 8 && digits.bytes().all(|byte| byte.is_ascii_digit());
    Some(unit * digits.parse().ok().filter(|_| is_plain)?)
}

/// Gives the next server the time that is left until `deadline`. It is rounded up, so that this server
/// ends the call first, and does not take the other's reset for a failure.
pub fn write_timeout(headers: &mut HeaderMap, deadline: Instant) {
    let left = deadline.saturating_duration_since(Instant::now());
    headers.extend(format_timeout(left).map(|value| (TIMEOUT, value)));
}

fn format_timeout(timeout: Duration) -> Option<HeaderValue> {
    UNITS[2..].iter().find_map(|(name, unit)| {
        let count = timeout.as_nanos() / unit.as_nanos() + 1;
        (count <= MAX_TIMEOUT_VALUE).then(|| format!("{count}{name}").try_into().ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_up_to_eight_digits_and_a_unit() {
        let parse = |text| parse_timeout(&HeaderValue::from_static(text));
        assert_eq!(parse("500m"), Some(Duration::from_millis(500)));
        assert_eq!(parse("2M"), Some(Duration::from_secs(120)));
        assert_eq!(
            parse("99999999H"),
            Some(Duration::from_secs(99_999_999 * 3600))
        );
        for malformed in ["", "S", "5", "5s", "+5S", "-5S", "1.5S", "123456789n"] {
            assert_eq!(parse(malformed), None, "{malformed}");
        }
    }

    #[test]
    fn a_forwarded_timeout_is_never_shorter() {
        for nanoseconds in [0, 1, 1_500_000, 10_u64.pow(14), u64::MAX] {
            let left = Duration::from_nanos(nanoseconds);
            let forwarded = parse_timeout(&format_timeout(left).unwrap()).unwrap();
            assert!(forwarded > left && forwarded <= left + left / 1000 + UNITS[2].1);
        }
    }
}
