//! The network between nodes: a TCP proxy in front of every port.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// The proxies keep running however busy or blocked a test's own runtime is.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

/// What happens to the connections that one node makes to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Link {
    /// They work.
    #[default]
    Open,
    /// They are closed, and so is every new one.
    Cut,
    /// Their bytes are held, and delivered once the link opens.
    Frozen,
    /// They go silent for good without closing. Only those made after the link opens work.
    BlackHole,
}

type Links = HashMap<(IpAddr, IpAddr), State>;

#[derive(Clone, Copy, Default)]
struct State {
    link: Link,
    /// How often it has been cut, so that a relay that slept through a cut still ends.
    cuts: usize,
}

#[derive(Default)]
pub struct Network {
    links: watch::Sender<Links>,
    closed: CancellationToken,
}

impl Network {
    /// Opens a port that leads to `target`, on the same address.
    pub fn proxy(&self, target: SocketAddr) -> SocketAddr {
        let _context = RUNTIME.enter();
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((target.ip(), 0).into()).unwrap();
        let listener = socket.listen(4096).unwrap();
        let address = listener.local_addr().unwrap();
        let accepting = accept(
            listener,
            target,
            self.links.subscribe(),
            self.closed.clone(),
        );
        RUNTIME.spawn(self.closed.clone().run_until_cancelled_owned(accepting));
        address
    }

    pub fn set(&self, from: IpAddr, to: IpAddr, link: Link) {
        self.links.send_modify(|links| {
            let state = links.entry((from, to)).or_default();
            state.link = link;
            state.cuts += usize::from(link == Link::Cut);
        });
    }

    pub fn heal(&self) {
        self.links
            .send_modify(|links| links.values_mut().for_each(|state| state.link = Link::Open));
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.closed.cancel();
    }
}

async fn accept(
    listener: TcpListener,
    target: SocketAddr,
    links: watch::Receiver<Links>,
    closed: CancellationToken,
) {
    loop {
        let (client, source) = listener.accept().await.unwrap();
        let relaying = relay(client, source.ip(), target, links.clone());
        tokio::spawn(closed.clone().run_until_cancelled_owned(relaying));
    }
}

async fn relay(
    mut client: TcpStream,
    from: IpAddr,
    target: SocketAddr,
    mut links: watch::Receiver<Links>,
) {
    let mut unchecked = std::pin::pin!(async move {
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        tokio::io::copy_bidirectional_with_sizes(&mut client, &mut server, 64 << 10, 64 << 10).await
    });
    let state = |links: &Links| links.get(&(from, target.ip())).copied().unwrap_or_default();
    let cuts = state(&links.borrow()).cuts;
    let link_in = |links: &Links| {
        if state(links).cuts > cuts {
            Link::Cut
        } else {
            state(links).link
        }
    };
    // Holding the table keeps `set` from returning while bytes still move under the old state.
    let table = links.clone();
    let mut copying = std::future::poll_fn(|cx| {
        let table = table.borrow();
        match link_in(&table) {
            Link::Open => unchecked.as_mut().poll(cx),
            _ => std::task::Poll::Pending,
        }
    });
    loop {
        let link = link_in(&links.borrow_and_update());
        match link {
            Link::Cut => return,
            Link::BlackHole => std::future::pending().await,
            Link::Open | Link::Frozen => tokio::select! {
                biased;
                Ok(()) = links.changed() => {}
                _ = &mut copying, if link == Link::Open => return,
                else => return,
            },
        }
    }
}
