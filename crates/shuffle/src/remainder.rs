//! Finishes work of many rounds in one step, once little of it is left.

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Crew, Post, Result, Shares, Sink, Team, Volume};

use crate::{Bucket, BucketLayout, Channel, Inbox, Mail, Outbox, Staging, Stagings, fill};

/// Fewer words than this are handled sooner than threads are started.
const LEAST_SHARED_WORDS: usize = 1 << 10;
/// For each word that a member of a crew is handed, it needs so many bytes outside of its buckets: for the messages that it sends, for
/// those that queue for it, and for the records that wait unpacked.
const WORKING_BYTES_PER_WORD: usize = 32;

/// The buckets in which a crew works.
#[derive(Clone, Copy)]
pub struct Workplace<'a> {
    /// Its members.
    pub crew: &'a Crew,
    /// The number of buckets on each.
    pub buckets: usize,
}

/// Like [`together`](crate::together), for a remainder of work that a [crew](Team::crew) can finish. `produce` gets a further channel, on which it
/// sends that work [by hash](Outbox::send_by_hash). The crew handles each of its buckets once all of that has come, which `handle` is told,
/// and again whenever it has sent itself more. What it sends on the other channels arrives in the same step.
#[track_caller]
pub fn through_crew<const SHUFFLES: usize, const NUMBERS: usize>(
    team: &Team,
    Workplace { crew, buckets }: Workplace,
    layouts: [BucketLayout; SHUFFLES],
    produce: impl FnOnce(&[Channel; SHUFFLES], &Channel) -> Result<[u64; NUMBERS]>,
    handle: impl Fn(&[Channel; SHUFFLES], (Bucket, bool), &mut Outbox) -> Result<()> + Sync,
) -> Result<([Inbox; SHUFFLES], [u64; NUMBERS])> {
    let layout = BucketLayout { nodes: crew.size(), buckets_per_node: buckets, volume: Volume::Full };
    let (inbox, shares) = (Inbox::new(team, layout), Arc::new(Shares::new(&vec![1; crew.size()])));
    let staging = Staging::new(inbox.buckets.clone());
    // It gives all that was sent to each member as one message.
    let bundle = |send_all: &mut dyn FnMut(&Channel) -> Result<()>| -> Result<Vec<Vec<u8>>> {
        let bundles = Vec::from_iter((0..crew.size()).map(|_| Mutex::new(Vec::new())));
        let send = |to: usize, message: &[u8]| {
            let mut bundle = bundles[to].lock();
            bundle.extend(message.len().to_le_bytes());
            bundle.extend_from_slice(message);
            Ok(())
        };
        let channel = Channel { team, layout, shares: shares.clone(), send: &send, idle: Mutex::default() };
        send_all(&channel).and_then(|()| channel.flush())?;
        Ok(bundles.iter().map(|it| std::mem::take(&mut *it.lock())).collect())
    };
    let mut produce = Some(produce);
    let mut open = |channels: &[Channel; SHUFFLES]| -> Result<_> {
        let mut numbers = [0; NUMBERS];
        let mut once =
            |work: &Channel| produce.take().expect("it is called once")(channels, work).map(|it| numbers = it);
        Ok((bundle(&mut once)?, numbers))
    };
    let mut room = None;
    let mut advance = |channels: &[Channel; SHUFFLES], bundles: &mut dyn Iterator<Item = &[u8]>| {
        for mut bundle in bundles {
            while let Some((len, rest)) = bundle.split_first_chunk() {
                let message;
                (message, bundle) = rest.split_at(usize::from_le_bytes(*len));
                staging.accept(0, 0, message)?;
            }
        }
        staging.finish()?;
        let is_first = room.is_none();
        if is_first {
            room = Some(team.pool().reserve(WORKING_BYTES_PER_WORD * inbox.words())?);
        }
        bundle(&mut |work| handle_all(&inbox, work, |bucket, outbox| handle(channels, (bucket, is_first), outbox)))
    };
    if crew.size() == 1 {
        let mut own = Vec::new();
        let mail = Mail::of(team, layouts, |channels| {
            let numbers;
            (own, numbers) = open(channels)?;
            Ok(numbers)
        })?;
        let mail = team.gather_and_scatter((own, mail), |all| {
            let (mut bundles, mut mail) = (Vec::new(), Mail::default());
            for (more, sent) in all {
                bundles.extend(more);
                mail.add(sent);
            }
            mail.add(Mail::of(team, layouts, |channels| {
                while bundles.iter().any(|it| !it.is_empty()) {
                    bundles = advance(channels, &mut bundles.iter().map(Vec::as_slice))?;
                }
                Ok([])
            })?);
            Ok(mail.by_rank(team))
        })?;
        return mail.open(team, layouts);
    }
    let inboxes = layouts.map(|layout| Inbox::new(team, layout));
    let stagings = Arc::new(Stagings::of(&inboxes));
    let sums = team.converse_among(
        crew,
        stagings.clone(),
        |post| posting(team, layouts, post, open),
        |post, messages, send| {
            let mut arrived = messages.iter().map(|it| &it.bytes[..]);
            let bundles = posting(team, layouts, post, |channels| Ok((advance(channels, &mut arrived)?, [])))?;
            bundles.iter().enumerate().filter(|it| !it.1.is_empty()).try_for_each(|(to, bundle)| send(to, bundle))
        },
    )?;
    stagings.finish(team, inboxes, sums)
}

/// Lends `produce` channels that lead into an exchange, and adds their words and its numbers to the sums of that.
fn posting<T, const SHUFFLES: usize, const NUMBERS: usize>(
    team: &Team,
    layouts: [BucketLayout; SHUFFLES],
    post: &Post,
    produce: impl FnOnce(&[Channel; SHUFFLES]) -> Result<(T, [u64; NUMBERS])>,
) -> Result<T> {
    let mut result = None;
    let keep = |(produced, numbers)| {
        result = Some(produced);
        numbers
    };
    post.add(fill(team, layouts, &|rank, tag, message| post.send(rank, tag, message), |it| produce(it).map(keep))?);
    Ok(result.expect("it has been produced"))
}

/// Handles the buckets of an inbox, and then those of the records that this sends, until the team has none left. All that takes
/// one [step](Team::converse), so the records must be few. A bucket may be handled any number of times.
#[track_caller]
pub fn until_quiet(
    team: &Team,
    inbox: &Inbox,
    handle: impl Fn(Bucket, &mut Outbox) -> Result<()> + Sync,
) -> Result<()> {
    let staging = Staging::new(inbox.buckets.clone());
    team.converse(|messages, send| {
        messages.iter().try_for_each(|message| staging.accept(message.from, 0, &message.bytes))?;
        staging.finish()?;
        handle_all(inbox, &Channel::new(team, inbox.layout, send), &handle)
    })
}

/// Empties the buckets that hold any records.
fn handle_all(
    inbox: &Inbox,
    channel: &Channel,
    handle: impl Fn(Bucket, &mut Outbox) -> Result<()> + Sync,
) -> Result<()> {
    let indices = inbox.non_empty();
    let tasks = indices.chunks(if inbox.words() < LEAST_SHARED_WORDS { usize::MAX } else { 1 }).collect();
    channel.map(tasks, |task, outbox| task.iter().try_for_each(|&index| handle(inbox.take(index)?, outbox))).map(drop)
}
