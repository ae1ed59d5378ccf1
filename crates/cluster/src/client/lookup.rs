//! Looks up the counts of k-mers in a job that was started with `--serve`.
//!
//! The client fetches the directory, which says which node owns each shard of the table. It sorts its k-mers by owner
//! and asks all owners at once. For k-mers that get no answer, it fetches the directory again and repeats.
//!
//! Each owner gets its k-mers in pieces, which begin small and grow for as long as they are answered quickly. All at once
//! would fill a thin link for so long that no call on it were answered in time, and each would then be sent again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use thresh_dna::Kmer;
use tokio::time::Instant;

use super::requests::{Client, OTHER_JOB, QUICK_CALL_LIMIT};
use super::retries::ClientError;
use super::routes::SMALL_LOOKUP_BYTES;
use crate::protocol::directory::{Directory, write_key};
use crate::protocol::{Request, Response};
use crate::rpc::CALL_LIMIT;

/// A piece is at most this many times as large as the one before it.
const MOST_GROWTH: f64 = 2.0;
/// A node holds a piece in memory that its pool does not know of.
const MOST_PIECE_KEYS: usize = 1 << 17;

impl Client {
    /// The length of the table's k-mers. It waits for counting to end.
    pub async fn k(&self) -> Result<usize, ClientError> {
        Ok(self.directory(None).await?.plan.k())
    }

    /// The exact count of each k-mer, which may be given on either strand and must have the length [`Client::k`].
    pub async fn counts<const W: usize>(&self, kmers: &[Kmer<W>]) -> Result<Vec<u64>, ClientError> {
        let (mut retries, mut directory) = (self.retries(), self.directory(None).await?);
        let mut counts = vec![0; kmers.len()];
        let mut unanswered: Vec<u32> = (0..kmers.len() as u32).collect();
        loop {
            let limit = retries.limit(QUICK_CALL_LIMIT);
            let ask = |(owner, (indices, keys)): (u32, (Vec<u32>, Vec<u8>))| {
                let answer = self.ask_in_pieces(limit, owner as usize, directory.digest, keys.into(), indices.len());
                async move { (indices, answer.await) }
            };
            let answers = join_all(by_owner(&directory, kmers, &unanswered).into_iter().map(ask)).await;
            let asked = std::mem::take(&mut unanswered).len();
            let mut failure = None;
            for (indices, (found, cause)) in answers {
                unanswered.extend(&indices[found.len()..]);
                indices.into_iter().zip(found).for_each(|(index, count)| counts[index as usize] = count);
                failure = cause.or(failure);
            }
            let Some(failure) = failure else { return Ok(counts) };
            if unanswered.len() < asked {
                retries.note_progress();
            }
            retries.after(failure).await?;
            let latest = self.directory(Some(&directory)).await?;
            if latest.is_being_replaced || latest.epoch > directory.epoch {
                retries.note_progress();
            }
            directory = latest;
        }
    }

    /// Asks an owner for so many `keys`, in pieces that each take about half of the `limit`. Gives the counts of the first
    /// of them, and why there are no more, unless those are all.
    async fn ask_in_pieces(
        &self,
        limit: Duration,
        owner: usize,
        plan: u64,
        mut keys: Bytes,
        count: usize,
    ) -> (Vec<u64>, Option<io::Result<Response>>) {
        let (key_bytes, mut counts) = (keys.len() / count, Vec::with_capacity(count));
        let least = SMALL_LOOKUP_BYTES / key_bytes;
        let (mut piece, mut is_full) = (least, false);
        while counts.len() < count {
            let (asked, began) = (piece.min(count - counts.len()), Instant::now());
            let request = Request::Lookup { plan, keys: keys.split_to(asked * key_bytes) };
            // A link that is full delivers in bursts, and the search for a relay would only crowd it further.
            let answer = match is_full {
                true => self.routes.call_by_known_route(limit.max(CALL_LIMIT), owner, &request).await,
                false => self.routes.call(limit, owner, &request).await,
            };
            match answer {
                Ok(Response::Counts(found)) if found.len() == asked => counts.extend(found),
                failure => return (counts, Some(failure)),
            }
            let growth = (limit / 2).div_duration_f64(began.elapsed());
            is_full |= growth < 2.0 * MOST_GROWTH;
            piece = least.max((asked as f64 * growth.min(MOST_GROWTH)) as usize).min(MOST_PIECE_KEYS);
        }
        (counts, None)
    }

    /// Returns the directory. The last one is used again, unless the caller has found it to be `stale`. A client never
    /// changes over to a table of other counts.
    async fn directory(&self, stale: Option<&Arc<Directory>>) -> Result<Arc<Directory>, ClientError> {
        let question = match self.unless_stale(&self.directory, stale) {
            Ok(fresh) => return Ok(fresh),
            Err(question) => question,
        };
        let accept = |answer: &Response| match answer {
            Response::Directory(directory) if question.accepts(directory.epoch) => Some(Arc::new(directory.clone())),
            _ => None,
        };
        let latest = self.ask(&Request::Directory, accept).await?;
        if self.directory.known().is_some_and(|known| (known.reads, known.plan.k()) != (latest.reads, latest.plan.k()))
        {
            return Err(ClientError::Refused(OTHER_JOB.to_owned()));
        }
        Ok(self.directory.keep(question, latest.epoch, latest))
    }
}

/// For each owner, the indices of its k-mers and their keys, with those of one partition together.
fn by_owner<const W: usize>(
    directory: &Directory,
    kmers: &[Kmer<W>],
    indices: &[u32],
) -> BTreeMap<u32, (Vec<u32>, Vec<u8>)> {
    let mut located: Vec<_> =
        indices.iter().map(|&index| (directory.plan.locate_kmer(kmers[index as usize]), index)).collect();
    located.sort_unstable_by_key(|&(place, _)| place);
    let mut requests = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for shard in located.chunk_by(|a, b| a.0.shard == b.0.shard) {
        let (indices, keys) = requests.entry(directory.owners[shard[0].0.shard as usize]).or_default();
        for &(place, index) in shard {
            indices.push(index);
            write_key(keys, place, kmers[index as usize]);
        }
    }
    requests
}
