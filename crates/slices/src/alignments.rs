//! Lets a team read BAM and CRAM, in the two steps that [`thresh_reads::alignments`] defines.
//!
//! Each rank that sees the file reads one stretch of its spans, and saves their batches. In a sorted CRAM file it thus needs only a
//! part of the reference. The leftovers then travel to the owners of their groups, as many groups at a time as the team has threads.
//! A reader whose disk is unfit goes in steps, and hands its leftovers to another member after each.
//!
//! Leftovers are not saved by themselves. So after a fault all spans are decoded again, and only the missing batches are saved.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_reads::alignments::{Alignments, Groups, Leftovers, ensure_pairs, warn_of_orphans};
use thresh_reads::{Batch, Cause, Input, InputError};

use crate::task::{Node, Task};

/// Makes the missing batches of one lane. The whole team must call this.
pub(crate) fn read(team: &Team, lane: usize, task: &Task, node: &dyn Node) -> Result<()> {
    let save = |ordinal, batch: Batch| {
        node.note_progress();
        if node.is_missing(lane, ordinal) { node.save(lane, ordinal, batch) } else { Ok(()) }
    };
    let (path, owners) = (*task.files.first(), crate::task::savers(team, node));
    let (leftovers, stop) =
        (Mutex::new(Leftovers::new(!owners.contains(&team.rank()))), |error| node.interrupt(lane, error, 0..0));
    let in_file = |cause| stop(InputError { file: path.to_owned(), cause });
    let place = task.readers.iter().position(|&rank| rank == team.rank());
    let input = place.map(|_| Input::open(path)).transpose().map_err(stop)?;
    let open = |input| {
        node.ensure_unmodified(lane)?;
        let on_progress = || team.check().inspect(|()| node.note_progress()).is_ok();
        let alignments = Alignments::open(input, task.batch_bytes, &on_progress);
        team.check().and_then(|()| alignments.map_err(stop)).map(|it| it.interleaved(task.files.has_pairs()))
    };
    let alignments = input.as_ref().map(open).transpose()?;
    let spans = alignments.as_ref().map_or(0, Alignments::spans);
    // Small files would all go to the last readers, so each lane begins with another.
    let (readers, place) = (task.readers.len() as u64, ((place.unwrap_or(0) + lane) % task.readers.len()) as u64);
    let (mut start, end) = (spans * place / readers, spans * (place + 1) / readers);
    let has_steps = task.readers.iter().any(|reader| !owners.contains(reader));
    for step in 0.. {
        let count = if has_steps { (end - start).min(team.threads() as u64) } else { end - start };
        let read_span = |(): &mut (), index| {
            let (span, alignments) = (start + index as u64, alignments.as_ref().expect("only a reader has spans"));
            let batch = alignments
                .read_span(span, &leftovers)
                .map_err(|it| node.interrupt(lane, it, alignments.range(span)))?;
            node.ensure_unmodified(lane)?;
            save(span, batch)
        };
        team.for_each(count as usize, || (), read_span)?;
        start += count;
        if !has_steps {
            break;
        }
        let (reads, heir) = (leftovers.lock().hand_over(), owners[(step + team.rank()) % owners.len()]);
        for message in team.exchange(|post| if reads.is_empty() { Ok(()) } else { post.send(heir, 0, &reads) })? {
            leftovers.lock().add(&message.bytes).map_err(|error| in_file(Cause::Scratch(error)))?;
        }
        if team.all_reduce(start == end, |a, b| a && b)? {
            break;
        }
    }
    if task.files.has_pairs() {
        let own = alignments.as_ref().map_or([0; 2], Alignments::neighbours);
        ensure_pairs(path, team.all_reduce(own, |a, b| [a[0] + b[0], a[1] + b[1]])?).map_err(stop)?;
    }
    drop(alignments);
    let mut leftovers = leftovers.into_inner();
    let own = (spans, leftovers.bytes(), team.threads());
    let (spans, bytes, threads) = team.all_reduce(own, |a, b| (a.0.max(b.0), a.1 + b.1, a.2.min(b.2)))?;

    let groups = Groups::new(spans, bytes, task.batch_bytes);
    let (wave, orphans) = ((owners.len() * threads) as u64, AtomicU64::new(0));
    for start in (0..groups.count()).step_by(wave as usize) {
        let mut parts = BTreeMap::<u64, Vec<_>>::new();
        let messages = team.exchange(|post| {
            for group in start..groups.count().min(start + wave) {
                let reads = leftovers.take(groups, group).map_err(|error| in_file(Cause::Scratch(error)))?;
                let owner = owners[(group as usize + lane) % owners.len()];
                if !groups.ordinals(group).iter().any(|&ordinal| node.is_missing(lane, ordinal)) {
                    node.note_progress();
                } else if owner == team.rank() {
                    parts.insert(group, vec![reads]);
                } else if !reads.is_empty() {
                    post.send(owner, group, &reads)?;
                }
            }
            Ok(())
        })?;
        messages.into_iter().for_each(|message| parts.entry(message.tag).or_default().push(message.bytes));
        team.map(parts.into_iter().collect(), |(group, parts)| {
            groups.batches(group, &parts, &orphans).into_iter().try_for_each(|(ordinal, batch)| save(ordinal, batch))
        })?;
    }
    let orphans = team.all_reduce(orphans.into_inner(), |a, b| a + b)?;
    if team.rank() == 0 {
        warn_of_orphans(path, orphans);
    }
    Ok(())
}
