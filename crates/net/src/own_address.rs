//! Finds the address at which other machines reach this one.

use std::net::IpAddr;

use tokio::net::{UdpSocket, lookup_host};

use crate::address::Target;

/// The address from which this machine would dial `endpoints`. It is one on loopback only if all are.
pub async fn address_towards(endpoints: &[String]) -> Option<IpAddr> {
    let mut found = None;
    for endpoint in endpoints {
        if found.is_none_or(|it: IpAddr| it.is_loopback()) {
            found = source_of_route(endpoint).await.or(found);
        }
    }
    found
}

async fn source_of_route(endpoint: &str) -> Option<IpAddr> {
    let authority = Target::parse(endpoint).ok()?.authority();
    let server = lookup_host(authority).await.ok()?.next()?;
    let any = match server.is_ipv4() {
        true => "0.0.0.0:0",
        false => "[::]:0",
    };
    let socket = UdpSocket::bind(any).await.ok()?;
    // This sends nothing. It only has the kernel choose a route.
    socket.connect(server).await.ok()?;
    Some(socket.local_addr().ok()?.ip())
}
