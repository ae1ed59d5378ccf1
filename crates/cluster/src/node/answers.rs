//! The answers that a node gives to other nodes and to clients.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use thresh_exchange::Interrupted;
use thresh_reads::Batch;
use thresh_transport::Stream;
use tokio::time::timeout;

use super::Node;
use crate::control::coordinator::Event;
use crate::protocol::messages::Heartbeat;
use crate::protocol::{Durability, Purpose, Request, Response};
use crate::rpc::{self, CALL_LIMIT, Caller};
use crate::source::{BatchId, BatchVersion, Source, SourceId};
use crate::store::Store;
use crate::store::submit::SubmitHandler;

/// A batch that comes while the team is forming waits this long for the team to be ready.
const SUBMIT_WAIT: Duration = Duration::from_millis(500);
/// No stream may have more batches, because the inventory of batches has a bit for each.
const MOST_BATCHES: u64 = 1 << 26;

impl Node {
    /// Serves a connection from another node or a client.
    pub async fn accept(self: Arc<Self>, mut stream: Stream) {
        let has_ended = self.follower.contact.borrow().has_ended;
        match self.greeting.answer(&mut stream, has_ended).await {
            Ok((Purpose::Link { job, epoch, from }, _)) => self.pending_links.arrive(job, epoch, from, stream),
            Ok((Purpose::Renewal { job, epoch, request }, _)) => self.pending_links.renew(job, epoch, request, stream),
            Ok((purpose, is_client)) => {
                let answer = |request, caller| self.clone().answer(purpose, request, caller);
                let room = is_client.then_some(&self.clients_room);
                rpc::serve(stream, &self.context.traffic.received, &self.encoder, room, answer).await;
            }
            Err(error) => tracing::debug!("a connection ended before its greeting: {error}"),
        }
    }

    async fn answer(self: Arc<Self>, purpose: Purpose, request: Request, caller: Caller) -> Response {
        if let Purpose::CallsForOut { node, digest } = purpose
            && self.follower.manifest.inspect(|it| it.has_other_out(node, digest)) == Some(true)
        {
            return Response::Later(format!(
                "node {node} has another OUT in this job; give each job its own name, or give the client the job's -o OUT \
                 as well as its --state-dir"
            ));
        }
        self.follower.note_caller(&request);
        match request {
            Request::Heartbeat(heartbeat) => self.answer_heartbeat(heartbeat).await,
            // A leader always has a heartbeat of each node in hand, and must not keep room for the largest answer with each.
            request => Box::pin(self.answer_other(purpose, request, caller)).await,
        }
    }

    async fn answer_heartbeat(&self, heartbeat: Box<Heartbeat>) -> Response {
        // Another group has finished the job, so the sender may be meant for the next.
        if self.follower.success.borrow().is_some() && self.status().is_some_and(|it| it.outcome.is_none()) {
            return Response::NotLeader(None);
        }
        match self.leader.heartbeat(heartbeat).await {
            Response::NotLeader(None) if self.follower.contact.borrow().knows_of_crash => Response::LeaderCrashed,
            answer => answer,
        }
    }

    async fn answer_other(self: Arc<Self>, purpose: Purpose, request: Request, caller: Caller) -> Response {
        let context = &self.context;
        match request {
            Request::Heartbeat(_) => unreachable!("it has been answered"),
            Request::Ping => Response::Done,
            Request::Incarnation => Response::Incarnation(context.config.incarnation),
            Request::Panicked(node) => {
                self.follower.progress.panicked.lock().insert(node);
                Response::Done
            }
            Request::Echo(bytes) => Response::Echo(bytes),
            Request::Inputs => {
                let inputs = context.config.inputs.clone();
                Response::Inputs(self.platform.scheduler.offload(|| crate::ShownInputs::of(inputs)).await)
            }
            Request::JobUpdate => self.job_update(),
            Request::CheckLink { to, limit } => self.check_link(to, limit, &Request::LARGE_PING).await,
            Request::Forward { to, request } => self.forward(to, &request, &caller).await,
            Request::Supersede { out } if context.config.force && out == context.config.out => {
                self.follower.is_superseded.store(true, Relaxed);
                Response::Done
            }
            Request::Supersede { .. } => Response::Refused("it has no --force, or another OUT".to_owned()),
            Request::Presence { .. } => Response::Presence(Box::new(self.discovery.presence())),
            Request::Raft { group, to, request } => {
                Response::Raft(Box::new(self.raft.answer(group, to, *request).await))
            }
            Request::Succeeded { from, job, success } if self.follower.own_job().is_some_and(|own| own.job == job) => {
                self.follower.success.send_replace(Some(success));
                self.ending.acknowledge(from).await
            }
            Request::Succeeded { .. } => Response::Refused("it may be meant for the next job".to_owned()),
            Request::Status => self.leader.status(),
            Request::StillSubmitting => self.leader.tell(Event::ClientSeen),
            Request::Stop => self.leader.stop().await,
            Request::Close { source, checksum, audience } => self.leader.close(source, checksum, audience).await,
            Request::Submit { epoch, id, batch } => self.submit(epoch, id, batch).await,
            Request::Bind { epoch, source, bindings } => {
                self.in_epoch(epoch, source, &caller, |it, stream| async move { it.bind(&stream, bindings).await })
                    .await
            }
            Request::Holds { epoch, source, batches } => {
                self.in_epoch(epoch, source, &caller, |it, _| async move { it.holds(source, batches).await }).await
            }
            Request::PrepareClose { epoch, source, digests } => {
                self.in_epoch(
                    epoch,
                    source,
                    &caller,
                    |it, stream| async move { it.prepare_close(&stream, digests).await },
                )
                .await
            }
            Request::Replicate { epoch, version, batch, durability } => {
                caller.show_work(self.store_replica(epoch, version, batch, durability)).await
            }
            Request::Sync { epoch: Some(epoch) } if !self.is_member_of(epoch) => {
                Response::Later("the epoch is over".to_owned())
            }
            Request::Sync { .. } => caller
                .show_work(context.store.sync())
                .await
                .map_or_else(|error| context.blame_own_disk(None, &error), |()| Response::Done),
            Request::Copier { job, request } => self.copier.answer(job, request).await,
            Request::Copy { key, version, portion, body } => {
                let limit = context.job_update.borrow().view.disk_timeout();
                caller
                    .show_work(context.incoming_copies.take(&context.scheduler, limit, (key, version), (portion, body)))
                    .await
            }
            Request::Steal { id, plea } => {
                let limit = context.job_update.borrow().view.link_timeout;
                caller.show_work(context.backlog.answer(&context.scheduler, &context.traffic, limit, (id, plea))).await
            }
            Request::Directory | Request::Lookup { .. } if !context.config.spec.serve => {
                Response::Refused("this job keeps no table for lookups; start it with --serve".to_owned())
            }
            Request::Directory => {
                let job = context.job_update.borrow().job;
                let answer = self.if_still_serving(job, self.lookups.directory()).await;
                // A client that names an OUT means whichever job has that. A job that no team has saved may be drawn anew.
                let is_saved = self.follower.progress.report().job == Some(job);
                if purpose == Purpose::Calls && is_saved { Response::OfJob(job, Box::new(answer)) } else { answer }
            }
            Request::IsServing { job } => self.leader.is_serving(job),
            Request::Lookup { plan, keys } => {
                self.lookups.look_up(plan, keys, &caller).await.map_or_else(Response::Later, Response::Counts)
            }
        }
    }

    /// Only the leader knows that the job has not been stopped. After that, a client may mean the next job of this name.
    async fn if_still_serving(&self, job: u64, directory: Response) -> Response {
        let Response::Directory(_) = directory else { return directory };
        match self.follower.ask_leader(Request::IsServing { job }).await {
            Some(Response::Done) => directory,
            Some(later @ Response::Later(_)) => later,
            _ => Response::Later(format!("node {} is out of touch with the leader", self.context.config.node)),
        }
    }

    /// A node that is cut off from the leader does not pass on what it knows, which may be long out of date.
    fn job_update(&self) -> Response {
        let latest = self.context.job_update.borrow().clone();
        let is_current =
            latest.outcome.is_some() || self.follower.contact.borrow().leader(&self.context.config).is_some();
        // A job that no disk has may be drawn anew, and a client's stream would then be of no job.
        let is_saved = self.follower.progress.report().job.is_some()
            || self.follower.manifest.has_saved(latest.job)
            || self.follower.contact.borrow().has_job_begun;
        if !is_current {
            Response::NotLeader(None)
        } else if is_saved || latest.job == 0 || latest.outcome.is_some() {
            Response::JobUpdate(Box::new(latest))
        } else {
            Response::Later(format!("node {} has not saved the job yet", self.context.config.node))
        }
    }

    /// It makes a new connection, because an old one may lead to a process that has since been replaced.
    async fn check_link(&self, to: usize, limit: Duration, ping: &Request) -> Response {
        let rpc = self.follower.rpc.unconnected();
        match rpc.call_within(limit, to, ping).await {
            Ok(Response::Echo(_)) => Response::Done,
            answer => answer.unwrap_or_else(|error| Response::Later(error.to_string())),
        }
    }

    async fn forward(self: &Arc<Self>, to: usize, request: &[u8], caller: &Caller) -> Response {
        let Ok(request) = postcard::from_bytes(request) else {
            return Response::Refused("the request to be forwarded is malformed".to_owned());
        };
        if matches!(request, Request::Ping | Request::Echo(_)) && self.context.config.spec.serve {
            tokio::spawn(self.clone().ensure_reachable(to, Request::clone(&request)));
        }
        let rpc = if Request::is_bulky(&request) { &self.batch_forwarder } else { &self.follower.rpc };
        let answer =
            caller.keep_waiting(|| rpc.is_advancing(to), rpc.call_unless_still(CALL_LIMIT, to, &request)).await;
        answer.unwrap_or_else(|error| {
            Response::Later(format!("node {} cannot reach node {to}: {error}", self.context.config.node))
        })
    }

    /// A member that takes no new connections could work on with its old ones, but would answer no lookups. So if this
    /// node can no more get a client's `ping` through to it than the client, it reports the link as broken.
    async fn ensure_reachable(self: Arc<Self>, node: usize, ping: Request) {
        let Some(handler) = self.context.submit_handler.borrow().clone() else { return };
        let peer = handler.replicator.members.binary_search(&node).ok().filter(|_| node != self.context.config.node);
        let Some(peer) = peer.filter(|_| self.doubted.lock().insert(node)) else { return };
        if let Response::Later(cause) = self.check_link(node, handler.replicator.link_timeout, &ping).await {
            handler.interrupter.interrupt(Interrupted::Link { peer, cause: format!("no new connection: {cause}") });
        }
        self.doubted.lock().remove(&node);
    }

    /// Finds the stream that a client names, and the handler of the client's epoch or of a later one.
    async fn stream_handler(&self, epoch: u64, id: SourceId) -> Result<(Arc<SubmitHandler>, Source), Response> {
        let mut handlers = self.context.submit_handler.subscribe();
        let opened =
            handlers.wait_for(|handler| handler.as_ref().is_some_and(|handler| handler.replicator.epoch >= epoch));
        let Ok(Some(handler)) = timeout(SUBMIT_WAIT, async { opened.await.ok()?.clone() }).await else {
            return Err(Response::Later("the team is not ready".to_owned()));
        };
        let stream = self.context.sources().iter().find(|source| source.id == id && source.is_stream()).cloned();
        Ok((handler, stream.ok_or_else(|| Response::Refused("the job has no such stream".to_owned()))?))
    }

    async fn submit(&self, epoch: u64, id: BatchId, batch: Bytes) -> Response {
        self.context.traffic.count_batch();
        match (self.stream_handler(epoch, id.source).await, Batch::decode(batch)) {
            (Err(answer), _) => answer,
            (_, Err(damage)) => Response::Refused(format!("batch {} is malformed: {damage}", id.ordinal)),
            _ if id.ordinal >= MOST_BATCHES => {
                Response::Refused("too many batches; use a larger --batch-size".to_owned())
            }
            (Ok((handler, stream)), Ok(batch)) => handler.save(&stream, id.ordinal, batch).await,
        }
    }

    /// Answers a request that a client makes of all members of one epoch. The client waits for as long as the disk may take, since
    /// each retry would only queue another sync.
    async fn in_epoch<F: Future<Output = Response>>(
        &self,
        epoch: u64,
        source: SourceId,
        caller: &Caller,
        answer: impl FnOnce(Arc<SubmitHandler>, Source) -> F,
    ) -> Response {
        match self.stream_handler(epoch, source).await {
            Ok((handler, stream)) if handler.replicator.epoch == epoch => {
                caller.keep_waiting(|| self.context.store.is_disk_busy(), answer(handler, stream)).await
            }
            Ok(_) => Response::Later("the epoch is over".to_owned()),
            Err(answer) => answer,
        }
    }

    /// Stores a replica for a fellow member of the present team.
    fn is_member_of(&self, epoch: u64) -> bool {
        let heard = self.context.job_update.borrow();
        heard.admitted && heard.view.epoch == epoch
    }

    async fn store_replica(&self, epoch: u64, version: BatchVersion, batch: Bytes, durability: Durability) -> Response {
        self.context.traffic.count_batch();
        let Some(batch) = Batch::decode(batch).ok().filter(|batch| batch.digest() == version.digest) else {
            return Response::Later("a replica was damaged on its way".to_owned());
        };
        // The store's fence is not enough, since that of a new process may be behind.
        let is_member = self.is_member_of(epoch);
        let limit = self.context.job_update.borrow().view.disk_timeout();
        let put = move |store: &Store| store.put(epoch, version, false, &batch);
        match if is_member { self.context.store.write(put, durability, limit).await } else { Ok(false) } {
            Ok(true) => Response::Done,
            Ok(false) => Response::Later("the epoch is over".to_owned()),
            Err(error) => self.context.blame_own_disk(Some(epoch), &error),
        }
    }
}
