//! Carries Raft's messages as calls between nodes. Each names its group and the voter that it is for.

use std::sync::Arc;
use std::time::Duration;

use openraft::alias::{SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use crate::protocol::raft::{GroupId, RaftRequest, RaftResponse, Types, VoterId};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;

#[derive(Clone)]
pub(super) struct Network {
    pub rpc: Arc<RpcClient>,
    pub group: GroupId,
    pub call_limit: Duration,
    /// It is called if a voter answers that it has moved on to a later group.
    pub on_superseded: Arc<dyn Fn() + Send + Sync>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, to: VoterId, (): &()) -> Connection {
        Connection { network: self.clone(), to }
    }
}

pub(super) struct Connection {
    network: Network,
    to: VoterId,
}

impl Connection {
    async fn call(&self, request: RaftRequest) -> Option<RaftResponse> {
        let Network { rpc, group, call_limit, on_superseded } = &self.network;
        let request = Request::Raft { group: *group, to: self.to, request: Box::new(request) };
        let Ok(Response::Raft(response)) = rpc.call_within(*call_limit, self.to.node, &request).await else {
            return None;
        };
        if let RaftResponse::Superseded = *response {
            on_superseded();
        }
        Some(*response)
    }

    async fn ask_for_vote(&self, request: RaftRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if let Some(RaftResponse::Vote(response)) = self.call(request).await {
            Ok(response)
        } else {
            Err(no_answer().into())
        }
    }
}

fn no_answer() -> Unreachable<Types> {
    Unreachable::from_string("the voter does not answer")
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(RaftRequest::Append(request)).await {
            Some(RaftResponse::Appended(last)) => Ok(Ok(last)),
            Some(RaftResponse::HigherVote(vote)) => Ok(Err(AppendError::HigherVote(vote))),
            Some(RaftResponse::Conflict(log_id)) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            _ => Err(no_answer().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(RaftRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::TransferLeader(request)).await {
            Some(RaftResponse::Transferred(response)) => Ok(response),
            _ => Err(no_answer().into()),
        }
    }

    /// Raft sends a snapshot only in place of entries that have been purged, and none ever is.
    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Err(Unreachable::<Types>::from_string("the log is never compacted").into())
    }
}
