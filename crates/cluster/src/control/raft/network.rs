//! Carries Raft's messages as calls between nodes. Each names its group and the voter that it is for.

use std::sync::Weak;

use openraft::alias::{SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::{RaftNode, failover_time};
use crate::protocol::raft::{GroupId, RaftRequest, RaftResponse, Types, VoterId};
use crate::protocol::{Request, Response};

#[derive(Clone)]
pub(super) struct Network {
    pub node: Weak<RaftNode>,
    pub group: GroupId,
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
        let (node, group) = (self.network.node.upgrade()?, self.network.group);
        if matches!(request, RaftRequest::Append(_)) && node.group().is_some_and(|it| it.makes_way()) {
            return None;
        }
        let request = Request::Raft { group, to: self.to, request: Box::new(request) };
        let answer = node.rpc.call_within(failover_time(group), self.to.node, &request).await;
        let Ok(Response::Raft(response)) = answer else { return None };
        if let RaftResponse::Superseded = *response {
            node.leave(group);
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
