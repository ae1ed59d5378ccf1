//! Holds and writes one node's range of `contacts.pairs`.

use thresh_exchange::{Result, Team};
use thresh_graph::Text;
use thresh_rules::chromosomes::pairs_file;
use thresh_rules::chromosomes::pairs_file::{COLUMNS, FIRST_LINES, Lifted};
use thresh_rules::chromosomes::scaffolds::Writer;
use thresh_shuffle::{Compact, Inbox, Record};

use crate::kept::{Kept, Lists};
use crate::sorted::drain_in_order;

/// This node's range of `contacts.pairs`.
pub(crate) struct PairsFile {
    /// Only the first node has any of it.
    header: Vec<Kept<Vec<u8>>>,
    /// The contacts, in order.
    lists: Vec<Kept<Vec<[Lifted; 2]>>>,
}

impl PairsFile {
    pub fn new(team: &Team, sizes: &Inbox, contacts: Inbox) -> Result<Self> {
        let mut header = Vec::new();
        sizes.buckets().drain(0, |words| {
            Compact::<(u64, Vec<u8>)>::read_all(words).try_for_each(|Compact((first_letter, lines))| {
                Kept::new(team, &lines).map(|lines| header.push((first_letter, lines)))
            })
        })?;
        header.sort_unstable_by_key(|it| it.0);
        let mut header = Vec::from_iter(header.into_iter().map(|it| it.1));
        if team.rank() == 0 {
            header.insert(0, Kept::new(team, &FIRST_LINES.to_vec())?);
            header.push(Kept::new(team, &COLUMNS.to_vec())?);
        }
        let tiles = team.map(contacts.non_empty(), |tile| {
            let mut lists = Lists::new();
            drain_in_order(team, (&contacts, tile), |&ends| ends, |ends| lists.extend(team, [ends]))?;
            lists.finish(team)
        })?;
        Ok(Self { header, lists: tiles.into_iter().flatten().collect() })
    }

    pub fn text<'a>(&'a self, team: &Team, writer: &'a Writer) -> Result<Text<'a>> {
        Text::measured(team, self.header.len() + self.lists.len(), |piece, out| {
            match piece.checked_sub(self.header.len()) {
                None => self.header[piece].get().map(|lines| out.extend(lines)),
                Some(list) => self.lists[list]
                    .get()
                    .map(|all| all.iter().for_each(|it| pairs_file::write_contact(writer, out, it))),
            }
        })
    }
}
