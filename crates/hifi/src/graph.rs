//! Finds the overlaps, reduces the string graph at the reads' homes, and has the node with the most room lay out what is left.

use foldhash::HashMap;
use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::hifi::graph::{Graph, Node};
use thresh_rules::hifi::layout::Draft;
use thresh_rules::hifi::overlaps::{Arc, Container, Overlaps, distinct, irreducible};
use thresh_rules::hifi::purge::Ploidy;
use thresh_rules::hifi::{Depth, Read, ReadId, Vertex, span};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, Word, all_to_all, together};

use crate::Watcher;
use crate::index::Index;
use crate::read_set::ReadSet;
use crate::reads::{Dealer, Reads, ReadsSummary};
use crate::records::{Flat, Keyed, Of, Stored, Tag, take_all, write_all};

/// The words in the arcs and the tokens of a read, for choosing the kind of exchange.
const WORDS_FOR_READ: u64 = 60;

/// What a thread may use without asking the pool.
const THREAD_BYTES: u64 = 8 << 20;

/// A read, and what its overlaps have shown. Those are the notes of its record.
pub(crate) struct Found {
    pub read: Read,
    pub tag: Tag,
    overlaps: Overlaps,
}

impl Record<'_> for Found {
    fn write(&self, out: &mut Vec<Word>) {
        let (Overlaps { containers, support, copy_tenths, contained, arcs }, mut notes) = (&self.overlaps, Vec::new());
        Of((u32::from(*support), u32::from(*copy_tenths))).write(&mut notes);
        write_all(containers, &mut notes);
        write_all(&Vec::from_iter(contained.chunks(2).map(|two| (two[0], two[two.len() - 1]))), &mut notes);
        write_all(arcs, &mut notes);
        Stored::write_new(&self.read, self.tag, &notes, out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let stored = Stored::take(words);
        let notes = &mut stored.notes();
        let (Of::<(u32, u32)>((support, copy_tenths)), containers) = (Record::take(notes), take_all(notes));
        let (support, copy_tenths) = (support as u16, copy_tenths as u16);
        let contained = take_all::<(u32, u32)>(notes).into_iter().flat_map(<[_; 2]>::from).collect();
        let overlaps = Overlaps { containers, support, copy_tenths, contained, arcs: take_all(notes) };
        Self { read: stored.read(), tag: stored.tag(), overlaps }
    }
}

impl Found {
    /// Its longest container among some reads.
    pub fn container_among(&self, is_among: impl Fn(ReadId) -> bool) -> Option<Container> {
        self.overlaps.containers.iter().copied().find(|it| is_among(it.vertex.read()))
    }
}

/// The corrected reads, and what is known of each.
pub(crate) struct Overlapped {
    pub summary: ReadsSummary,
    pub homes: Dealer,
    /// The [`Stored`] reads of each of this node's homes that no other contains.
    pub reads: Vec<RecordList>,
    /// [`Found`] reads, of any homes.
    pub found: Vec<RecordList>,
}

/// The reduced graph, on the [roomiest](Team::roomiest) node.
pub struct Reduced {
    /// The number of its reads.
    pub nodes: u64,
    /// The number of its arcs.
    pub arcs: u64,
    inboxes: [Inbox; 2],
    reads: Overlapped,
}

/// The drafts, on the [roomiest](Team::roomiest) node.
pub struct Layout {
    pub(crate) drafts: Vec<Draft>,
    pub(crate) reads: Overlapped,
    pub(crate) ploidy: Ploidy,
    /// What the drafts take.
    pub(crate) memory: thresh_pool::Reservation,
}

impl Index {
    /// Finds the overlaps of all reads, and notes them with each.
    pub fn overlap(self, team: &Team, watcher: &dyn Watcher) -> Result<Reads> {
        let depth = Depth::of(&self.spectrum);
        self.map(team, watcher, |read, tag, matches, out| {
            Found { read: read.clone(), tag, overlaps: read.overlaps(matches, depth) }.write(out);
        })
    }
}

/// Reduces the graph of the reads' overlaps.
pub fn reduce(team: &Team, Reads { lists: found, summary }: Reads) -> Result<Reduced> {
    let (homes, contained) = (Dealer::of_homes(team, summary), ReadSet::new(summary.ids));
    team.map(found.iter().collect(), |list| {
        for Found { read, overlaps, .. } in Found::read_all(&list.read()?) {
            let own = (!overlaps.containers.is_empty()).then_some(&read.id);
            overlaps.contained.iter().chain(own).for_each(|&id| contained.insert(id));
        }
        Ok(())
    })?;
    let (contained, to_homes) = (contained.of_team(team)?, homes.layout(team, WORDS_FOR_READ * summary.reads));
    let ([reads, nodes, arcs], []) = together(team, [to_homes; 3], |[reads, nodes, arcs]| {
        arcs.map(found.iter().collect(), |list, arcs| {
            let mut send = |reads: &mut Outbox, nodes: &mut Outbox| {
                Found::read_all(&list.read()?)
                    .try_for_each(|it| send_home(&it, &contained, &homes, (reads, nodes, arcs)))
            };
            reads.with_outbox(|reads| nodes.with_outbox(|nodes| send(reads, nodes)))
        })?;
        Ok([])
    })?;
    let reads = reads.into_lists(team)?;
    let (parts, onward) = all_to_all(team, to_homes, nodes.indices(), |home, outbox| {
        let part = Subgraph::new(
            nodes.take(home)?.records().map(|Of(node)| node),
            arcs.take(home)?.records().map(|Of(arc)| arc),
        );
        part.tell_neighbours(&homes, outbox)?;
        let mut words = Vec::new();
        write_all(&part.nodes, &mut words);
        write_all(&part.arcs, &mut words);
        Ok(RecordList::new(words, team.pool())?)
    })?;
    let to_one = BucketLayout::with_buckets(team, 1);
    let roomiest = to_one.bucket_id(team.roomiest(), 0);
    let (inboxes, [nodes, arcs]) = together(team, [to_one; 2], |[to_nodes, to_arcs]| {
        let sent = to_arcs.map(parts.into_iter().enumerate().collect(), |(home, list), outbox| {
            let mut words = &list.read()?[..];
            let part = Subgraph { nodes: take_all(&mut words), arcs: take_all(&mut words) };
            to_nodes.with_outbox(|outbox| part.nodes.iter().try_for_each(|&node| outbox.send(roomiest, &Of(node))))?;
            let arcs = part.reduced(onward.take(home)?.records());
            arcs.iter().try_for_each(|&arc| outbox.send(roomiest, &Of(arc)))?;
            Ok([part.nodes.len() as u64, arcs.len() as u64])
        })?;
        Ok([0, 1].map(|at| sent.iter().map(|it| it[at]).sum()))
    })?;
    Ok(Reduced { nodes, arcs, inboxes, reads: Overlapped { summary, homes, reads, found } })
}

/// Sends a read's weight to its container, or else the read itself and its arcs to their homes.
fn send_home(
    found: &Found,
    contained: &ReadSet,
    homes: &Dealer,
    (reads, nodes, arcs): (&mut Outbox, &mut Outbox, &mut Outbox),
) -> Result<()> {
    let (&Read { id, weight, .. }, &Overlaps { support, copy_tenths, .. }) = (&found.read, &found.overlaps);
    if contained.contains(id) {
        let container = found.container_among(|id| !contained.contains(id)).map(|it| it.vertex.read());
        return container.map_or(Ok(()), |id| {
            nodes.send(homes.of(id), &Of(Node { id, span: 0, weight, support: 0, copy_tenths: 0 }))
        });
    }
    reads.send_written(homes.of(id), |out| Stored::write_new(&found.read, found.tag, &[], out))?;
    nodes.send(homes.of(id), &Of(Node { id, span: span(&found.read.tokens), weight, support, copy_tenths }))?;
    let among_nodes = found.overlaps.arcs.iter().filter(|(_, arc)| !contained.contains(arc.to.read()));
    let mut mirrored = among_nodes.flat_map(|&(from, arc)| [(from, arc), arc.mirrored(from)]);
    mirrored.try_for_each(|arc| arcs.send(homes.of(arc.0.read()), &Of(arc)))
}

/// A vertex and its span, with the target and the overlap of each of its arcs.
type Onward = Keyed<Of<(u32, u32)>, (u32, u32)>;

/// The part of the graph that one home has, in order.
struct Subgraph {
    nodes: Vec<Node>,
    arcs: Vec<(Vertex, Arc)>,
}

impl Subgraph {
    /// A node may come several times, with parts of its weight. Only one has its span, and is the last in order.
    fn new(nodes: impl Iterator<Item = Node>, arcs: impl Iterator<Item = (Vertex, Arc)>) -> Self {
        let (mut nodes, mut given, mut arcs) = (Vec::from_iter(nodes), Vec::from_iter(arcs), Vec::new());
        nodes.sort_unstable();
        let merge = |all: Node, more: &Node| Node { weight: all.weight.saturating_add(more.weight), ..*more };
        let nodes = nodes.chunk_by(|a, b| a.id == b.id).map(|parts| parts[1..].iter().fold(parts[0], merge)).collect();
        given.sort_unstable_by_key(|it| it.0);
        for of_vertex in given.chunk_by(|a, b| a.0 == b.0) {
            let mut own = of_vertex.iter().map(|it| it.1).collect();
            distinct(&mut own);
            arcs.extend(own.into_iter().map(|arc| (of_vertex[0].0, arc)));
        }
        Self { nodes, arcs }
    }

    fn arcs(&self, from: Vertex) -> impl Iterator<Item = Arc> {
        self.arcs[self.arcs.partition_point(|it| it.0 < from)..]
            .iter()
            .take_while(move |it| it.0 == from)
            .map(|it| it.1)
    }

    /// Sends the arcs of each vertex to the homes of those that lead to it.
    fn tell_neighbours(&self, homes: &Dealer, outbox: &mut Outbox) -> Result<()> {
        for (node, is_reversed) in self.nodes.iter().flat_map(|node| [(node, false), (node, true)]) {
            let vertex = Vertex::new(node.id, is_reversed);
            let onward: Onward =
                Keyed(Of((vertex.0, node.span)), self.arcs(vertex).map(|it| (it.to.0, it.overlap)).collect());
            self.arcs(vertex.flipped()).try_for_each(|back| outbox.send(homes.of(back.to.read()), &onward))?;
        }
        Ok(())
    }

    fn reduced(&self, told: impl Iterator<Item = Onward>) -> Vec<(Vertex, Arc)> {
        let told = HashMap::from_iter(told.map(|Keyed(Of((vertex, span)), arcs)| (vertex, (span, arcs))));
        let onward =
            |vertex: Vertex| (told[&vertex.0].0, told[&vertex.0].1.iter().map(|&(to, overlap)| (Vertex(to), overlap)));
        let reduce = |all: &[(Vertex, Arc)]| {
            let from = all[0].0;
            irreducible(&Vec::from_iter(all.iter().map(|it| it.1)), onward).into_iter().map(move |arc| (from, arc))
        };
        self.arcs.chunk_by(|a, b| a.0 == b.0).flat_map(reduce).collect()
    }
}

impl Reduced {
    /// What its node needs of its pool for laying it out.
    pub fn bytes(&self) -> u64 {
        Graph::bytes(self.nodes, self.arcs).saturating_sub(THREAD_BYTES)
    }

    /// Lays it out. The other nodes go on at once.
    pub fn lay_out(self, team: &Team, options: &Options) -> Result<Layout> {
        let if_here = |number: u64| if team.rank() == team.roomiest() { number as usize } else { 0 };
        let memory = team.pool().reserve(if_here(self.bytes()))?;
        let (nodes, arcs) =
            (gathered(&self.inboxes[0], if_here(self.nodes))?, gathered(&self.inboxes[1], if_here(self.arcs))?);
        Ok(Layout {
            drafts: Graph::new(nodes, arcs).lay_out(options),
            reads: self.reads,
            ploidy: Ploidy::default(),
            memory,
        })
    }
}

/// Empties the only bucket of an inbox, which has about so many records.
pub(crate) fn gathered<T: Flat>(inbox: &Inbox, count: usize) -> Result<Vec<T>> {
    let mut all = Vec::with_capacity(count);
    inbox.buckets().drain(0, |records| {
        all.extend(Of::read_all(records).map(|Of(value): Of<T>| value));
        Ok(())
    })?;
    Ok(all)
}
