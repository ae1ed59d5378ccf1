//! Merges what this node's seats know into one [`Standing`]. There is more than one seat only while a revived one is
//! being replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::types::{Charter, LeaderId, LogId, SeatId};
use crate::{Ledger, Rank, Standing};

/// What one seat knows of the leadership.
pub(crate) struct Outlook {
    pub vote: LeaderId,
    pub leader: Option<Rank>,
    pub leading: Option<u64>,
    pub voters: Vec<Rank>,
    pub is_whole: bool,
}

#[derive(Default)]
pub(crate) struct Bulletin<L> {
    standing: watch::Sender<Standing<L>>,
    shown: Mutex<(Option<Charter>, Option<LogId>)>,
    outlooks: Mutex<BTreeMap<SeatId, Outlook>>,
}

impl<L: Ledger> Bulletin<L> {
    pub fn watch(&self) -> watch::Receiver<Standing<L>> {
        self.standing.subscribe()
    }

    /// Shows `ledger`, unless a later one of its council has been shown. One of another council came from the disk of
    /// a seat that is being replaced.
    pub fn post_ledger(&self, charter: Option<Charter>, applied: Option<LogId>, ledger: &Arc<L>) {
        let mut shown = self.shown.lock();
        if charter.is_some() && (charter != shown.0 || applied > shown.1) {
            *shown = (charter, applied);
            self.standing.send_if_modified(|standing| {
                let is_new = !Arc::ptr_eq(&standing.ledger, ledger);
                standing.ledger = ledger.clone();
                is_new
            });
        }
    }

    /// `None` says that the seat has stopped.
    pub fn post_outlook(&self, id: SeatId, outlook: Option<Outlook>) {
        let mut outlooks = self.outlooks.lock();
        match outlook {
            Some(outlook) => outlooks.insert(id, outlook),
            None => outlooks.remove(&id),
        };
        let best = outlooks.values().max_by_key(|outlook| (outlook.leading, outlook.leader.is_some(), outlook.vote));
        self.standing.send_if_modified(|standing| {
            let (leader, leading) = best.map_or((None, None), |best| (best.leader, best.leading));
            let voters = best.map_or(&standing.voters, |best| &best.voters).clone();
            let changed = (leader, leading, &voters) != (standing.leader, standing.leading, &standing.voters);
            (standing.leader, standing.leading, standing.voters) = (leader, leading, voters);
            let is_whole = best.is_some_and(|best| best.is_whole);
            changed | (std::mem::replace(&mut standing.is_whole, is_whole) != is_whole)
        });
    }

    /// The seat that leads, and its term.
    pub fn leading(&self) -> Option<(SeatId, u64)> {
        self.outlooks.lock().iter().filter_map(|(id, outlook)| Some((*id, outlook.leading?))).max_by_key(|seat| seat.1)
    }
}
