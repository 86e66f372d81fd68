//! Messages, clients and servers for the part of etcd v3 that Tidemark serves, and for Tidemark's
//! own extensions. Generated from the declarations in `proto/`.
//!
//! Every `bytes` field is a `Bytes`. A decoded one shares the connection's receive buffer, so copy
//! whatever is kept for long.

/// What Tidemark's processes tell each other about their release. A process uses whatever is new in
/// a protocol only with peers that have named it.
pub const PROTOCOL: u32 = 5;
/// The first protocol whose members know the fixed bases.
pub const FIXED_BASES_PROTOCOL: u32 = 5;
/// The protocol of 0.7.0, the earliest release that may run beside this one.
pub const OLDEST_PROTOCOL: u32 = 4;

/// Keys, values and events.
#[allow(missing_docs, clippy::all)]
pub mod mvccpb {
    tonic::include_proto!("mvccpb");
}

/// etcd's KV, Watch, Lease, Cluster and Maintenance services.
#[allow(missing_docs, clippy::all)]
pub mod etcdserverpb {
    tonic::include_proto!("etcdserverpb");
}

/// etcd's Lock service.
#[allow(missing_docs, clippy::all)]
pub mod v3lockpb {
    tonic::include_proto!("v3lockpb");
}

/// etcd's Election service.
#[allow(missing_docs, clippy::all)]
pub mod v3electionpb {
    tonic::include_proto!("v3electionpb");
}

/// gRPC's standard health check.
#[allow(missing_docs, clippy::all)]
pub mod health {
    tonic::include_proto!("grpc.health.v1");
}

/// Tidemark's extensions. Plain etcd answers them with `Unimplemented`.
pub mod tidemark {
    /// The slice stream, the fast refill and the revision probe.
    #[allow(missing_docs, clippy::all)]
    pub mod v1 {
        tonic::include_proto!("tidemark.v1");
    }
}
