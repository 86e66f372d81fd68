//! Keeps a request's body as it is streamed, so that the request can be sent again.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;

/// Above the 3 MiB that kube-apiserver takes for an object. Only a proxied upload is larger.
const MAX_KEPT_BYTES: usize = 4 << 20;

/// A body that can be read from its start any number of times, by one reader at a time.
pub struct Replayable(Arc<Mutex<Recording>>);

struct Recording {
    rest: Body,
    /// All that has been taken from `rest`, unless that is more than `MAX_KEPT_BYTES`.
    kept: Vec<Bytes>,
    taken_bytes: usize,
    /// The number of the only reader that may go on. Earlier ones belong to failed attempts.
    reader: usize,
}

struct Reader {
    recording: Arc<Mutex<Recording>>,
    number: usize,
    /// What earlier readers took from the source, and this one has yet to give.
    earlier: std::vec::IntoIter<Bytes>,
}

impl Replayable {
    pub fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new(Recording {
            rest: body,
            kept: Vec::new(),
            taken_bytes: 0,
            reader: 0,
        })))
    }

    /// The whole body, unless too much of it has been read already.
    pub fn replay(&self) -> Option<Body> {
        let mut recording = self.0.lock();
        if recording.taken_bytes > MAX_KEPT_BYTES {
            return None;
        }
        recording.reader += 1;
        Some(Body::new(Reader {
            recording: self.0.clone(),
            number: recording.reader,
            earlier: recording.kept.clone().into_iter(),
        }))
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(chunk) = self.earlier.next() {
            return Poll::Ready(Some(Ok(Frame::data(chunk))));
        }
        let mut recording = self.recording.lock();
        if recording.reader != self.number {
            return Poll::Ready(Some(Err(axum::Error::new("the attempt was given up"))));
        }
        let frame = ready!(Pin::new(&mut recording.rest).poll_frame(context));
        match &frame {
            Some(Ok(frame)) => recording.keep(frame.data_ref().cloned().unwrap_or_default()),
            // A body that broke off must not be replayed as if it were whole.
            Some(Err(_)) => recording.taken_bytes = usize::MAX,
            None => recording.rest = Body::empty(),
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        let recording = self.recording.lock();
        recording.reader == self.number && self.earlier.len() == 0 && recording.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let earlier: usize = self.earlier.as_slice().iter().map(Bytes::len).sum();
        let rest = self.recording.lock().rest.size_hint().exact();
        rest.map_or_else(SizeHint::new, |rest| {
            SizeHint::with_exact(rest + earlier as u64)
        })
    }
}

impl Recording {
    fn keep(&mut self, chunk: Bytes) {
        self.taken_bytes = self.taken_bytes.saturating_add(chunk.len());
        match self.taken_bytes <= MAX_KEPT_BYTES {
            true => self.kept.push(chunk),
            false => self.kept = Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use http_body_util::BodyExt;

    use super::*;

    fn body_of(chunks: Vec<io::Result<Vec<u8>>>) -> Replayable {
        Replayable::new(Body::from_stream(futures::stream::iter(chunks)))
    }

    #[tokio::test]
    async fn a_later_attempt_gets_the_whole_body_and_an_earlier_one_no_more() {
        let body = body_of(vec![Ok("one".into()), Ok("two".into())]);
        let mut first = body.replay().unwrap();
        first.frame().await.unwrap().unwrap();
        let second = body.replay().unwrap();
        assert!(first.frame().await.unwrap().is_err());
        assert_eq!(second.collect().await.unwrap().to_bytes(), "onetwo");
    }

    #[tokio::test]
    async fn a_body_that_was_not_kept_whole_is_not_replayed() {
        let broken = Err(io::ErrorKind::BrokenPipe.into());
        for last in [Ok(vec![0; MAX_KEPT_BYTES]), broken] {
            let body = body_of(vec![Ok("one".into()), last]);
            _ = body.replay().unwrap().collect().await;
            assert!(body.replay().is_none());
        }
    }
}
