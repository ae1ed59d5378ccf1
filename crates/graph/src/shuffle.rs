//! Sends records to *buckets*: the cache-sized shares of a node in which the graph phases do all their work.
//!
//! A sender fills one block with records for all destinations, sorts it by bucket, and cuts it into messages. A message
//! is a series of *runs*, each a header word (bucket and length) and then records. The receiver never copies them: a
//! bucket is the list of its runs. The order of records in a bucket is arbitrary.
//!
//! Most shuffles move next to nothing. Those that are known to do so take a light exchange.

use parking_lot::Mutex;
use thresh_exchange::{Message, Result, Team};

use crate::sequence::Word;

/// A bucket aims at this many words: with its hash table and its output, it stays in the second-level cache.
const BUCKET_WORDS: u64 = 24 << 10;
/// With more buckets than this in all, a sender's counters would outgrow the block that they sort.
const BUCKETS_MAX: u64 = 1 << 16;
/// A thread sorts and sends when it has this many words.
const BLOCK_WORDS: usize = 128 << 10;
/// A message is sent once it has this many words.
const MESSAGE_WORDS: usize = 24 << 10;

/// A bucket's number among those of all nodes. Each node has a contiguous range.
pub(crate) type BucketId = u32;

/// How many buckets there are, and how records get to them. Every node of a team must use the same.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BucketLayout {
    nodes: usize,
    pub buckets_per_node: usize,
    /// Whether they are so few that one node can handle all.
    pub is_light: bool,
}

impl BucketLayout {
    /// Everything goes to the first node, so it had better be little.
    pub const ONE_BUCKET: Self = Self { nodes: 1, buckets_per_node: 1, is_light: true };

    /// Buckets that suit `words` words, over the whole team.
    pub fn for_words(team: &Team, words: u64) -> Self {
        let buckets = (words / BUCKET_WORDS).min(BUCKETS_MAX) as usize;
        Self { nodes: team.size(), buckets_per_node: (buckets / team.size()).max(1), is_light: false }
            .with_volume(team, words)
    }

    /// The same buckets, for a shuffle of about `words` words over the whole team.
    pub fn with_volume(self, team: &Team, words: u64) -> Self {
        Self { is_light: team.is_light(words * size_of::<Word>() as u64), ..self }
    }

    /// Buckets that suit the records of all nodes, given this node's. It takes one reduction.
    pub fn for_lists(team: &Team, lists: &[&[Word]]) -> Result<Self> {
        Ok(Self::for_words(team, total(team, lists.iter().map(|list| list.len()).sum())?))
    }

    /// The bucket for a uniform hash. A greater hash never has a lesser address.
    #[inline]
    fn bucket_of_hash(self, hash: u64) -> BucketId {
        ((u128::from(hash) * self.addresses() as u128) >> 64) as BucketId
    }

    /// The address of one node's bucket.
    #[inline]
    pub fn bucket_id(self, rank: usize, bucket: usize) -> BucketId {
        (rank * self.buckets_per_node + bucket) as BucketId
    }

    fn addresses(self) -> usize {
        self.nodes * self.buckets_per_node
    }
}

/// The sum of one number from each node.
pub(crate) fn total(team: &Team, own: usize) -> Result<u64> {
    team.all_reduce(own as u64, |left, right| left + right)
}

/// Takes a message for the node of some rank.
type Sender<'a> = &'a (dyn Fn(usize, &[u8]) -> Result<()> + Sync);

/// One thread's unsent records.
pub(crate) struct Outbox<'a> {
    layout: BucketLayout,
    send: Sender<'a>,
    words: Vec<Word>,
    /// The address and the length of each record.
    records: Vec<(BucketId, u32)>,
    sorted: Vec<Word>,
}

impl<'a> Outbox<'a> {
    fn new(layout: BucketLayout, send: Sender<'a>) -> Self {
        Self { layout, send, words: Vec::new(), records: Vec::new(), sorted: Vec::new() }
    }

    /// Sends a record, sooner or later.
    #[inline]
    pub fn push(&mut self, address: BucketId, record: &[Word]) -> Result<()> {
        self.words.extend_from_slice(record);
        self.records.push((address, record.len() as u32));
        if self.words.len() >= BLOCK_WORDS { self.flush() } else { Ok(()) }
    }

    /// Sends a record to the bucket that a uniform hash picks.
    #[inline]
    pub fn push_by_hash(&mut self, hash: u64, record: &[Word]) -> Result<()> {
        self.push(self.layout.bucket_of_hash(hash), record)
    }

    #[inline(never)]
    fn flush(&mut self) -> Result<()> {
        if self.records.is_empty() {
            return Ok(());
        }
        let ends = self.sort();
        let mut start = 0;
        for (rank, ends) in ends.chunks(self.layout.buckets_per_node).enumerate() {
            for (bucket, &end) in ends.iter().enumerate() {
                if end - start >= MESSAGE_WORDS || (bucket + 1 == ends.len() && end > start) {
                    (self.send)(rank, self.sorted[start..end].as_flattened())?;
                    start = end;
                }
            }
        }
        Ok(())
    }

    /// Moves the records into runs in `sorted`, and gives the end of each address's run.
    fn sort(&mut self) -> Vec<usize> {
        // A counting sort: each place is first the length of its run, and then where the next record goes.
        let mut places = vec![0; self.layout.addresses()];
        for &(address, len) in &self.records {
            places[address as usize] += len as usize;
        }
        let needed = self.words.len() + self.records.len().min(places.len());
        self.sorted.resize(needed.max(self.sorted.len()), Word::default());
        let mut next = 0;
        for (address, place) in places.iter_mut().enumerate() {
            let len = *place;
            if len > 0 {
                self.sorted[next] = ((address as u64) << 32 | len as u64).to_le_bytes();
                next += 1;
            }
            *place = next;
            next += len;
        }
        let mut words = &self.words[..];
        for (address, len) in self.records.drain(..) {
            let (record, place) =
                (words.split_off(..len as usize).expect("it was pushed"), &mut places[address as usize]);
            self.sorted[*place..][..record.len()].copy_from_slice(record);
            *place += record.len();
        }
        self.words.clear();
        places
    }
}

/// What one node received.
pub(crate) struct Inbox {
    pub layout: BucketLayout,
    messages: Vec<Message>,
    /// What all nodes received, if the exchange has told.
    team_bytes: Option<u64>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Its size.
    pub fn words(&self) -> usize {
        self.messages.iter().map(|message| message.bytes.len() / size_of::<Word>()).sum()
    }

    /// The size of all nodes' inboxes. It may take a reduction.
    pub fn team_words(&self, team: &Team) -> Result<u64> {
        self.team_bytes.map_or_else(|| total(team, self.words()), |bytes| Ok(bytes / size_of::<Word>() as u64))
    }

    /// The runs of each of this node's buckets.
    pub fn buckets(&self) -> Vec<Vec<&[Word]>> {
        let mut buckets = vec![Vec::new(); self.layout.buckets_per_node];
        for message in &self.messages {
            let (mut words, _) = message.bytes.as_chunks();
            while let Some(&header) = words.split_off_first() {
                let header = u64::from_le_bytes(header);
                let run = words.split_off(..header as u32 as usize).expect("a message holds whole runs");
                buckets[(header >> 32) as usize % self.layout.buckets_per_node].push(run);
            }
        }
        buckets
    }
}

/// A shuffle among no nodes but this one, which has a single bucket.
pub(crate) fn shuffle_alone<T>(produce: impl FnOnce(&mut Outbox) -> Result<T>) -> Result<(T, Inbox)> {
    let messages = Mutex::new(Vec::new());
    let send = |from, bytes: &[u8]| {
        messages.lock().push(Message { from, tag: 0, bytes: bytes.to_vec() });
        Ok(())
    };
    let mut outbox = Outbox::new(BucketLayout::ONE_BUCKET, &send);
    let result = produce(&mut outbox)?;
    outbox.flush()?;
    Ok((result, Inbox { layout: BucketLayout::ONE_BUCKET, messages: messages.into_inner(), team_bytes: None }))
}

/// One exchange: runs `produce` on every item on the node's threads, and delivers the records that it pushes.
pub(crate) fn shuffle<I: Send, T: Send>(
    team: &Team,
    layout: BucketLayout,
    items: Vec<I>,
    produce: impl Fn(I, &mut Outbox) -> Result<T> + Sync,
) -> Result<(Vec<T>, Inbox)> {
    let mut results = Vec::new();
    let fill = |send: Sender| {
        let idle = Mutex::new(Vec::new());
        results = team.map(items, |item| {
            let mut outbox = idle.lock().pop().unwrap_or_else(|| Outbox::new(layout, send));
            let result = produce(item, &mut outbox);
            idle.lock().push(outbox);
            result
        })?;
        team.map(idle.into_inner(), |mut outbox| outbox.flush()).map(drop)
    };
    let inbox = deliver(team, layout, fill)?;
    Ok((results, inbox))
}

fn deliver(team: &Team, layout: BucketLayout, fill: impl FnOnce(Sender) -> Result<()>) -> Result<Inbox> {
    if !layout.is_light {
        let messages = team.exchange(|post| fill(&|rank, bytes| post.send(rank, 0, bytes)))?;
        return Ok(Inbox { layout, messages, team_bytes: None });
    }
    let posted = Mutex::new(Vec::new());
    fill(&|rank, bytes| {
        posted.lock().push((rank, bytes.to_vec()));
        Ok(())
    })?;
    let (messages, bytes) = team.exchange_light(posted.into_inner())?;
    Ok(Inbox { layout, messages, team_bytes: Some(bytes) })
}
