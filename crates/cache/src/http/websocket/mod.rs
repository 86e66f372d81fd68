//! Carries a watch over a WebSocket, one event to a message, for clients such as Java's fabric8.

mod fragments;

use axum::body::Body;
use futures::{Sink, SinkExt, StreamExt};
use http::header::{
    CONNECTION, CONTENT_TYPE, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_PROTOCOL,
    SEC_WEBSOCKET_VERSION, UPGRADE,
};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response, StatusCode, Version};
use tidemark_kube::Status;
use tidemark_net::{Io, Upgrade};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use self::fragments::{FRAGMENT_BYTES, Fragments};
use crate::timing::WEBSOCKET_CLOSE_TIMEOUT;

/// A watcher has nothing to say but pings and its goodbye, and those are at most 125 bytes long.
const MAX_INCOMING_BYTES: usize = 1 << 10;
/// Events wait for the socket, and never fill this. Only the answers to a client that pings without
/// reading can, and further ones are then dropped.
const MAX_UNSENT_BYTES: usize = 4 * FRAGMENT_BYTES;
/// A subprotocol that starts like this carries a credential, and must not be sent back.
const TOKEN_PROTOCOL: &str = "base64url.bearer.authorization.k8s.io.";

/// A client's valid request for a WebSocket.
#[derive(Clone)]
pub struct Handshake {
    accept: HeaderValue,
    protocol: Option<HeaderValue>,
}

impl Handshake {
    /// `None` if the request does not ask for a WebSocket.
    pub fn of(request: &Parts) -> Result<Option<Self>, Status> {
        let names = |header, wanted: &str| {
            tokens(request, header).any(|token| token.eq_ignore_ascii_case(wanted))
        };
        if request.version != Version::HTTP_11 || !names(UPGRADE, "websocket") {
            return Ok(None);
        }
        let key = request.headers.get(SEC_WEBSOCKET_KEY);
        let is_complete = names(CONNECTION, "upgrade") && names(SEC_WEBSOCKET_VERSION, "13");
        let Some(key) = key.filter(|_| is_complete) else {
            return Err(Status::bad_request(
                "a WebSocket needs the headers Connection: Upgrade, Sec-WebSocket-Version: 13 and Sec-WebSocket-Key",
            ));
        };
        let accept = derive_accept_key(key.as_bytes());
        // Subprotocols mean nothing to a watch, but a browser insists on having one of its own chosen.
        let protocol = tokens(request, SEC_WEBSOCKET_PROTOCOL)
            .find(|offer| !offer.starts_with(TOKEN_PROTOCOL));
        Ok(Some(Self {
            accept: accept.try_into().expect("it is base64"),
            protocol: protocol.and_then(|offer| offer.try_into().ok()),
        }))
    }

    /// Turns the uncompressed response of a watch into the same events on a WebSocket.
    pub fn complete(self, watch: Response<Body>) -> Response<Body> {
        let (mut head, events) = watch.into_parts();
        let content_type = head.headers.remove(CONTENT_TYPE);
        let is_json =
            content_type.is_some_and(|name| name.as_bytes().starts_with(b"application/json"));
        head.status = StatusCode::SWITCHING_PROTOCOLS;
        head.headers.extend([
            (CONNECTION, HeaderValue::from_static("Upgrade")),
            (UPGRADE, HeaderValue::from_static("websocket")),
            (SEC_WEBSOCKET_ACCEPT, self.accept),
        ]);
        head.headers
            .extend(self.protocol.map(|name| (SEC_WEBSOCKET_PROTOCOL, name)));
        head.extensions
            .insert(Upgrade::new(move |io| converse(io, events, is_json)));
        Response::from_parts(head, Body::empty())
    }
}

/// The items of a header that is a comma-separated list.
fn tokens(request: &Parts, header: HeaderName) -> impl Iterator<Item = &str> {
    let lists = request.headers.get_all(header).into_iter();
    lists
        .filter_map(|list| list.to_str().ok())
        .flat_map(|list| list.split(','))
        .map(str::trim)
}

/// Sends the events until the watch ends or the client leaves.
async fn converse(io: Box<dyn Io>, events: Body, is_json: bool) {
    let settings = WebSocketConfig::default()
        .write_buffer_size(FRAGMENT_BYTES)
        .max_write_buffer_size(MAX_UNSENT_BYTES)
        .read_buffer_size(MAX_INCOMING_BYTES)
        .max_message_size(Some(MAX_INCOMING_BYTES))
        .max_frame_size(Some(MAX_INCOMING_BYTES));
    let socket = WebSocketStream::from_raw_socket(io, Role::Server, Some(settings)).await;
    let (mut outgoing, mut incoming) = socket.split();
    // Reading is also what answers the client's pings and its closing message.
    let listening = async { while let Some(Ok(_)) = incoming.next().await {} };
    let sending = async {
        send_all(&mut outgoing, events, is_json).await?;
        let goodbye = CloseFrame {
            code: CloseCode::Normal,
            reason: "".into(),
        };
        let closing = async {
            outgoing.send(Message::Close(Some(goodbye))).await?;
            std::future::pending().await
        };
        let outcome = tokio::time::timeout(WEBSOCKET_CLOSE_TIMEOUT, closing).await;
        outcome.unwrap_or(Ok::<(), Error>(()))
    };
    tokio::select! {
        biased;
        () = listening => {}
        _ = sending => {}
    }
}

async fn send_all(
    socket: &mut (impl Sink<Message, Error = Error> + Unpin),
    events: Body,
    is_json: bool,
) -> Result<(), Error> {
    let (mut chunks, mut fragments) = (events.into_data_stream(), Fragments::new(is_json));
    while let Some(chunk) = chunks.next().await {
        // A stream that broke off gets no goodbye, which would tell the client to resume.
        let mut chunk = chunk.map_err(std::io::Error::other)?;
        while let Some(frame) = fragments.next(&mut chunk) {
            socket.feed(Message::Frame(frame)).await?;
        }
        socket.flush().await?;
    }
    Ok(())
}
