//! Says which sources are compared with each other, and by which signs.

use thresh_rules::library::GivenAs;

use crate::source::{Declared, Source};

/// The indices of two sources.
pub(super) type Couple = [usize; 2];

/// The sources of a job.
#[derive(Clone, Copy)]
pub(super) struct Couples<'a>(pub &'a [Source]);

impl Couples<'_> {
    /// Whether there is anything to compare.
    pub fn has_any(self) -> bool {
        self.0.len() > 1 && !self.0.iter().all(is_submitted)
            || (0..self.0.len()).any(|it| self.may_have_equal_mates(it))
    }

    /// Two streams that clients submit are not compared.
    pub fn are_compared(self, couple: Couple) -> bool {
        couple[0] != couple[1] && !self.both(couple).into_iter().all(is_submitted)
    }

    /// Whether their duplicates may show a common lane. Other libraries than ordinary ones have too many for that.
    pub fn have_telling_duplicates(self, couple: Couple) -> bool {
        self.are_compared(couple)
            && self.both(couple).iter().all(|it| it.declared.pairing.given_as == GivenAs::Ordinary)
    }

    /// Whether equal sums show them to be copies. They do not if their first records tell them apart, as a few reads may be equal by chance.
    pub fn may_be_copies(self, couple: Couple) -> bool {
        let [first, second] = self.both(couple).map(|it| &it.declared.identities);
        let begin_alike = first.iter().any(|a| second.iter().any(|b| a.start == b.start));
        self.are_compared(couple) && (begin_alike || self.both(couple).into_iter().any(shows_no_start))
    }

    /// Whether it is two files of mates whose first records do not tell them apart. Those of pipes and BAM never do.
    pub fn may_have_equal_mates(self, source: usize) -> bool {
        let (source, declared) = (&self.0[source], &self.0[source].declared);
        let are_alike = matches!(&declared.identities[..], [first, second] if first.start == second.start);
        declared.files().second().is_some() && (are_alike || shows_no_start(source) && !is_submitted(source))
    }

    /// Whether different hosts have named them, and one shows no first records. Either may then have been added to, or be
    /// several files in one, so each is searched for the first reads of the other.
    pub fn are_apart(self, couple: Couple) -> bool {
        self.are_compared(couple) && self.both(couple).into_iter().any(shows_no_start) && !self.is_of_one_host(couple)
    }

    /// Whether some couple is so.
    pub fn are_any_apart(self) -> bool {
        // If any is, so is one that has a peer's pipe, or else one that has the first BAM or CRAM.
        let find = |is_it: fn(&Declared) -> bool| self.0.iter().position(|it| is_it(&it.declared));
        let one = find(Declared::is_pipe_of_peer).or_else(|| find(Declared::has_alignments));
        one.is_some_and(|one| (0..self.0.len()).any(|other| self.are_apart([one, other])))
    }

    /// Whether the user can leave out either without touching another host.
    pub fn is_of_one_host(self, couple: Couple) -> bool {
        let sources = self.both(couple);
        let [first, second] = sources.map(|it| it.declared.identities.first().map(|file| file.host));
        let has_stream = sources.iter().any(|it| it.is_stream());
        first.is_some() && first == second || has_stream && !sources.iter().any(|it| it.declared.is_pipe_of_peer())
    }

    fn both(&self, couple: Couple) -> [&Source; 2] {
        couple.map(|index| &self.0[index])
    }
}

/// Whether it is a stream, and no pipe of the job's own command. That would be named by its absolute path.
fn is_submitted(source: &Source) -> bool {
    source.is_stream() && !source.declared.name.starts_with('/') && !source.declared.is_pipe_of_peer()
}

fn shows_no_start(source: &Source) -> bool {
    source.is_stream() || source.declared.has_alignments()
}
