//! Connects to whichever of a name's addresses answers first (RFC 8305).

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::sleep;

use crate::threads;

/// How long an address has to answer before the next is dialled too.
const HEAD_START: Duration = Duration::from_millis(250);

/// With a `source`, it dials from that address, and only those of the same family.
pub(crate) async fn connect(
    host: &str,
    port: u16,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let mut addresses = resolve(host, port).await?;
    addresses.retain(|it| source.is_none_or(|source| source.is_ipv4() == it.is_ipv4()));
    race(addresses, source).await
}

async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, port).into()]);
    }
    let name = (host.to_owned(), port);
    threads::run_with_spare_thread(async { Ok(lookup_host(name).await?.collect()) }).await
}

async fn race(addresses: Vec<SocketAddr>, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let (mut untried, mut dials) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("no address of the same family as --source-address");
    loop {
        dials.extend(untried.next().map(|address| dial(address, source)));
        tokio::select! {
            biased;
            outcome = dials.next() => match outcome {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

async fn dial(address: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let Some(source) = source else {
        return TcpStream::connect(address).await;
    };
    let socket = match source {
        IpAddr::V4(_) => TcpSocket::new_v4(),
        IpAddr::V6(_) => TcpSocket::new_v6(),
    }?;
    socket.bind((source, 0).into())?;
    socket.connect(address).await
}

#[tokio::test]
async fn an_address_that_refuses_or_never_answers_does_not_hide_the_next() {
    let bound = || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    };
    let [(refusing, _closed), (silent, full), (live, open)] = [(); 3].map(|()| bound());
    let _listeners = (full.listen(0).unwrap(), open.listen(8).unwrap());
    // The kernel drops further dials while this one fills the queue.
    let _queued = TcpStream::connect(silent).await.unwrap();
    let racing = race(vec![refusing, silent, live], None);
    let stream = tokio::time::timeout(Duration::from_secs(60), racing).await;
    assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), live);
    assert!(race(vec![refusing], None).await.is_err());
}
