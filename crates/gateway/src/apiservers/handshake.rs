//! Starts HTTP/2 on a connection to kube-apiserver, and keeps it going.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use hyper::client::conn::http2;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tidemark_net::Io;

/// The most that is held here for a caller who does not read.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(10);

/// `note_limit` is told how many streams the server takes, once it has said so.
pub async fn start_http2(
    stream: impl Io,
    note_limit: impl Fn(usize) + Send + 'static,
) -> hyper::Result<http2::SendRequest<Body>> {
    let executor = Executor(Arc::new(Mutex::new(Some(Vec::new()))));
    let (sender, mut dispatch) = http2::Builder::new(executor.clone())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        // Room for every stream's window, so that callers who do not read stop nobody else.
        .initial_connection_window_size(STREAM_WINDOW_BYTES * 128)
        .max_header_list_size(1 << 20)
        // A write beyond the server's limit of streams would be reset, and its outcome unknown.
        // So none is sent until the server has named that limit.
        .initial_max_send_streams(0)
        // Events that cross the cancellation of their watch would count as the server's errors.
        .max_local_error_reset_streams(None)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .keep_alive_while_idle(true)
        .handshake(TokioIo::new(stream))
        .await?;
    let dispatch = poll_fn(move |context| {
        let outcome = dispatch.poll_unpin(context);
        if let limit @ 1.. = dispatch.current_max_send_streams() {
            note_limit(limit);
        }
        outcome
    });
    // Hyper's dispatch looks at the connection once more after it has queued a request's head. If a
    // GOAWAY has been read by then, it fails the request, even one that the server has answered.
    // In one task with the socket's reader, it always looks before the next read.
    let socket = executor.0.lock().take().unwrap_or_default();
    tokio::spawn(join(dispatch, join_all(socket)));
    Ok(sender)
}

/// Collects hyper's tasks until the list is taken, and spawns the later ones.
#[derive(Clone)]
struct Executor(Arc<Mutex<Option<Vec<Task>>>>);

type Task = BoxFuture<'static, ()>;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, task: F) {
        match &mut *self.0.lock() {
            Some(collected) => collected.push(task.boxed()),
            None => drop(tokio::spawn(task)),
        }
    }
}

/// On this runtime the task that was woken last runs first, so a dispatch of its own would be late.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_answer_that_comes_at_once_behind_a_goaway_is_not_lost() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const HEADERS_FRAME: u8 = 1;
    const SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
    const FIRST_STREAM_IS_THE_LAST: &[u8] = b"\0\0\x08\x07\0\0\0\0\0\0\0\0\x01\0\0\0\0";
    const FIRST_STREAM_IS_FORBIDDEN: &[u8] = b"\0\0\x05\x01\x05\0\0\0\x01\x08\x03403";
    for body in ["written", ""].repeat(10) {
        let (client, mut server) = tokio::io::duplex(1 << 16);
        let mut sender = start_http2(client, drop).await.unwrap();
        let request = http::Request::post("https://a/").body(Body::from(body));
        let response = sender.send_request(request.unwrap());
        let _server = tokio::spawn(async move {
            // Meanwhile the request comes to wait for the settings.
            tokio::time::sleep(Duration::from_millis(5)).await;
            server.write_all(SETTINGS).await.unwrap();
            let (mut preface, mut head) = ([0; 24], [0; 9]);
            server.read_exact(&mut preface).await.unwrap();
            while head[3] != HEADERS_FRAME {
                server.read_exact(&mut head).await.unwrap();
                let mut payload = vec![0; head[2].into()];
                server.read_exact(&mut payload).await.unwrap();
            }
            let answer = [FIRST_STREAM_IS_THE_LAST, FIRST_STREAM_IS_FORBIDDEN].concat();
            server.write_all(&answer).await.unwrap();
            server
        });
        assert_eq!(response.await.unwrap().status(), 403);
    }
}
