//! Holds each input once, however many followers name it.

use std::collections::BTreeMap;
use std::sync::Arc;

use thresh_reads::Stamp;

use crate::source::{Declared, SourceKind, hash_of};

#[derive(Default)]
pub(super) struct Inputs(BTreeMap<u64, Input>);

struct Input {
    /// What all followers that name it point to.
    shared: Arc<Declared>,
    /// The lowest node that has named it, and how that node sees it.
    first: (usize, Arc<Declared>),
    /// The stamp under which the latest new process has named it, if it is a file.
    newest: Option<Stamp>,
}

impl Inputs {
    /// Replaces a node's inputs by those that differ from them only in how the hosts see the files.
    pub fn share(&mut self, node: usize, is_new: bool, inputs: &mut [Arc<Declared>]) {
        for input in inputs {
            let new = || Input { shared: input.clone(), first: (node, input.clone()), newest: None };
            let known = self.0.entry(likeness(input)).or_insert_with(new);
            let own = std::mem::replace(input, known.shared.clone());
            if is_new && let SourceKind::File(facts) = own.kind {
                known.newest = Some(facts.stamp);
            }
            if node <= known.first.0 {
                known.first = (node, own);
            }
        }
    }

    /// An input as the lowest node that has named it sees it, so that it does not matter which has come first.
    pub fn as_first_named<'a>(&'a self, input: &'a Declared) -> &'a Declared {
        self.0.get(&likeness(input)).map_or(input, |known| &known.first.1)
    }

    /// The stamp of a file as a process that has been in no team has last named it.
    pub fn newest_stamp(&self, input: &Declared) -> Option<Stamp> {
        self.0.get(&likeness(input))?.newest
    }
}

/// A digest of all that is the same on every host.
fn likeness(input: &Declared) -> u64 {
    let mut common = Declared { identities: Vec::new(), ..input.clone() };
    if let SourceKind::File(facts) = &mut common.kind {
        facts.stamp = Default::default();
    }
    hash_of(&(common, Vec::from_iter(input.identities.iter().map(|file| file.start))))
}
