//! The steps that all nodes of a team take together: exchanges of messages, and reductions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use super::{Team, decode};
use crate::frame::Envelope;
use crate::light::LightRouter;
use crate::{Interrupted, Message, Result, Sink, Sums};

/// How much an exchange carries, which decides the way that its messages take. See [`Team::volume`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volume {
    /// They pass through a few nodes, which hold them all in memory. That costs hardly more frames than a reduction.
    Light,
    /// They take the team's usual way.
    Full,
}

/// Sends the messages of one exchange step. Any of the node's threads may use it.
pub struct Post<'a> {
    team: &'a Team,
    step: u32,
    sums: Mutex<Sums>,
    /// Holds the messages of a light exchange until all have been posted.
    light: Option<Mutex<LightRouter>>,
    has_ended: AtomicBool,
}

impl Post<'_> {
    /// Sends a message to the node of rank `to`. It first waits if the send budget is used up.
    pub fn send(&self, to: usize, tag: u64, bytes: &[u8]) -> Result<()> {
        assert!(to < self.team.size(), "there is no member {to}");
        assert!(!self.has_ended.load(Relaxed), "no message follows the end marks");
        if let Some(router) = &self.light {
            router.lock().post(to, tag, bytes);
            return Ok(());
        }
        self.team
            .poll_or_wait(self.team.switch.route(self.step, Envelope { from: self.team.rank(), to, tag, bytes }))?
    }

    /// Adds to the numbers that [`Team::exchange_summing`] adds up over the team.
    pub fn add(&self, sums: Sums) {
        assert!(!self.has_ended.load(Relaxed), "the sums travel with the end marks");
        *self.sums.lock() += sums;
    }

    /// Sends off the small messages that are waiting to fill a frame. Returns whether that makes sure that they arrive
    /// before the step ends, which is the same on every node. It does not if a relay may keep them waiting in turn.
    pub fn flush(&self) -> bool {
        self.team.switch.flush(self.step);
        !self.team.switch.grid.is_relayed()
    }

    /// Says that this node has sent its last message. That goes without saying when it stops producing, but a node
    /// that calls this can go on with other work, and holds up nobody.
    pub fn end(&self) -> Result<()> {
        if !self.has_ended.swap(true, Relaxed) {
            self.team.await_due_work()?;
            if self.light.is_none() {
                self.team.switch.post(self.step, *self.sums.lock());
            }
        }
        Ok(())
    }

    /// Resolves when all nodes have ended, and every message for this node has been delivered.
    pub async fn finished(&self) {
        drop(self.team.switch.finished.subscribe().wait_for(|&finished| finished == self.step).await);
    }
}

impl Team {
    /// One all-to-all step, which is also a barrier. Gives the messages sent to this node, in no particular order.
    #[track_caller]
    pub fn exchange(&self, produce: impl FnOnce(&Post) -> Result<()>) -> Result<Vec<Message>> {
        let inbox = Arc::new(Mutex::new(Vec::new()));
        self.exchange_into(inbox.clone(), produce)?;
        Ok(std::mem::take(&mut inbox.lock()))
    }

    /// Like [`Team::exchange`], but it hands each message to `sink` as it arrives. Use this, with [`Buckets`](thresh_pool::Buckets) as the
    /// sink, for any data that grows with the input.
    #[track_caller]
    pub fn exchange_into<T>(&self, sink: Arc<dyn Sink>, produce: impl FnOnce(&Post) -> Result<T>) -> Result<T> {
        Ok(self.exchange_summing(Volume::Full, sink, produce)?.0)
    }

    /// Like [`Team::exchange_into`], and also gives the sums of what all nodes have [added](Post::add). All nodes must give
    /// the same volume. A light exchange delivers nothing until `produce` has returned.
    #[track_caller]
    pub fn exchange_summing<T>(
        &self,
        volume: Volume,
        sink: Arc<dyn Sink>,
        produce: impl FnOnce(&Post) -> Result<T>,
    ) -> Result<(T, Sums)> {
        let post = self.open_exchange(volume, &sink)?;
        let result = produce(&post).and_then(|produced| Ok((produced, self.finish_exchange(post, &*sink)?)));
        self.switch.close();
        self.end_step(["light", "full"][volume as usize]);
        result.inspect_err(|cause| self.switch.interrupt(cause.clone()))
    }

    fn open_exchange(&self, volume: Volume, sink: &Arc<dyn Sink>) -> Result<Post<'_>> {
        let (step, mut light) = (self.begin_step()?, None);
        self.set_hurried_due(step);
        if volume == Volume::Light {
            light = Some(LightRouter::new(self.grid_in_step(step), self.rank()).into());
        } else {
            self.switch.open(step, sink.clone());
        }
        Ok(Post { team: self, step, sums: Mutex::default(), light, has_ended: AtomicBool::new(false) })
    }

    fn finish_exchange(&self, post: Post, sink: &dyn Sink) -> Result<Sums> {
        post.end()?;
        let Some(router) = post.light else {
            let mut riders = self.take_riders();
            if !riders.is_empty() {
                let merged =
                    self.reduce_along_tree(post.step, riders.own_values(), |a, b| riders.merge(a, b), |it| it)?;
                riders.deliver(merged);
            }
            self.wait_at_barrier(post.finished())?;
            return Ok(self.switch.team_sums());
        };
        let (step, mut router) = (post.step, router.into_inner());
        router.sums = post.sums.into_inner();
        let (grid, rank) = (self.grid_in_step(step), self.rank());
        let receive = |router: &mut LightRouter, peer| {
            let unpacked = router.unpack(peer, &self.receive_value(peer)?);
            unpacked.ok_or_else(|| Interrupted::Link { peer, cause: "a malformed message".into() })
        };
        if grid.head(rank) == rank {
            let other_heads = || grid.heads().filter(|&head| head != rank);
            grid.rest_of_row(rank).try_for_each(|peer| receive(&mut router, peer))?;
            other_heads().for_each(|head| self.send_value(head, step, &router.pack(head)));
            other_heads().try_for_each(|head| receive(&mut router, head))?;
            grid.rest_of_row(rank).for_each(|peer| self.send_value(peer, step, &router.pack(peer)));
        } else {
            self.send_value(grid.head(rank), step, &router.pack(grid.head(rank)));
            receive(&mut router, grid.head(rank))?;
        }
        router.arrived.into_iter().try_for_each(|message| sink.accept(message.from, message.tag, &message.bytes))?;
        Ok(router.sums)
    }

    /// The volume with which an exchange of so many bytes, from all nodes together, is fastest.
    pub fn volume(&self, bytes: u64) -> Volume {
        if self.is_light(bytes) { Volume::Light } else { Volume::Full }
    }

    /// Whether an exchange of so many bytes, from all nodes together, is faster by [`Team::exchange_light`].
    /// The bytes must come from all nodes and go to all nodes about evenly, unless they are [`Team::is_light_for_one`].
    pub fn is_light(&self, bytes: u64) -> bool {
        bytes <= self.switch.grid.light_bytes_of_team()
    }

    /// Whether one node can handle so many bytes in less time than a full exchange takes.
    pub fn is_light_for_one(&self, bytes: u64) -> bool {
        bytes <= self.switch.grid.light_bytes() as u64
    }

    /// An all-to-all step that costs hardly more frames than a reduction, and is a barrier too. Each message is given with
    /// the rank of its receiver. One node holds the messages of a whole row of the grid, so they must be few.
    ///
    /// Gives the messages sent to this node, and the number of bytes that the whole team has sent.
    #[track_caller]
    pub fn exchange_light(&self, messages: Vec<(usize, Vec<u8>)>) -> Result<(Vec<Message>, u64)> {
        self.exchange_all(Volume::Light, messages)
    }

    #[track_caller]
    fn exchange_all(&self, volume: Volume, messages: Vec<(usize, Vec<u8>)>) -> Result<(Vec<Message>, u64)> {
        let inbox = Arc::new(Mutex::new(Vec::new()));
        let (_, sums) = self.exchange_summing(volume, inbox.clone(), |post| {
            post.add(Sums::of([messages.iter().map(|(_, bytes)| bytes.len() as u64).sum()]));
            messages.into_iter().try_for_each(|(to, bytes)| post.send(to, 0, &bytes))
        })?;
        Ok((std::mem::take(&mut inbox.lock()), sums.0[0]))
    }

    /// An all-to-all step for messages that are already in memory, each given with the rank of its receiver. It adds up
    /// their sizes, and then uses whichever kind of exchange is cheaper.
    #[track_caller]
    pub fn exchange_listed(&self, messages: Vec<(usize, Vec<u8>)>) -> Result<Vec<Message>> {
        let own_bytes: usize = messages.iter().map(|(_, bytes)| bytes.len()).sum();
        let team_bytes = self.all_reduce(own_bytes as u64, |a, b| a + b)?;
        let is_light = self.is_light_for_one(team_bytes);
        Ok(self.exchange_all(if is_light { Volume::Light } else { Volume::Full }, messages)?.0)
    }

    /// Merges one value from each node, in the order of their ranks, and gives every node the result. It is a barrier.
    #[track_caller]
    pub fn all_reduce<T: Serialize + DeserializeOwned>(&self, value: T, merge: impl Fn(T, T) -> T) -> Result<T> {
        self.reduce_and_finish(value, merge, |merged| merged)
    }

    /// The same, but one node makes a result of the merged value, and only that is sent to the others. `finish` must be pure.
    #[track_caller]
    pub fn reduce_and_finish<T: Serialize + DeserializeOwned, R: Serialize + DeserializeOwned>(
        &self,
        value: T,
        merge: impl Fn(T, T) -> T,
        finish: impl FnOnce(T) -> R,
    ) -> Result<R> {
        let mut riders = self.take_riders();
        let own = (value, riders.own_values(), self.presence_to_tell());
        let merge = |a: (T, _, _), b: (T, _, _)| (merge(a.0, b.0), riders.merge(a.1, b.1), [a.2, b.2].concat());
        let finish = |all: (T, _, _)| (finish(all.0), all.1, all.2);
        let (result, merged, presences) = self.reduce_along_tree(self.begin_step()?, own, merge, finish)?;
        self.end_step("reduce");
        self.hear_presences(presences);
        riders.deliver(merged);
        Ok(result)
    }

    fn reduce_along_tree<T: Serialize + DeserializeOwned, R: Serialize + DeserializeOwned>(
        &self,
        step: u32,
        value: T,
        merge: impl Fn(T, T) -> T,
        finish: impl FnOnce(T) -> R,
    ) -> Result<R> {
        let (grid, rank) = (self.grid_in_step(step), self.rank());
        let value_of = |child| decode(child, &self.receive_value(child)?);
        let mut before = None;
        for child in grid.children(rank).filter(|&child| child < rank) {
            before = before.into_iter().chain([value_of(child)?]).reduce(&merge);
        }
        let mut value = before.into_iter().chain([value]).reduce(&merge).expect("this node has a value");
        for child in grid.children(rank).filter(|&child| child > rank) {
            value = merge(value, value_of(child)?);
        }
        let (result, encoded) = match grid.parent(rank) {
            Some(parent) => {
                self.send_value(parent, step, &postcard::to_stdvec(&value).expect("values can be encoded"));
                let encoded = self.receive_from_parent(grid, step, parent)?;
                (decode(parent, &encoded)?, encoded)
            }
            None => {
                let result = finish(value);
                let encoded = postcard::to_stdvec(&result).expect("values can be encoded");
                (result, encoded)
            }
        };
        self.send_to_children(grid, step, encoded);
        Ok(result)
    }

    /// Gives every node the value of every node, in the order of their ranks.
    #[track_caller]
    pub fn all_gather<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        self.all_reduce(vec![value], |mut first, rest| {
            first.extend(rest);
            first
        })
    }
}
