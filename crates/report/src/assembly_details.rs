//! The cards at the end of an assembly's report, which are folded away.

use crate::Run;
use crate::html::{card, table};
use crate::job_cards::sources;
use crate::text::{exact, rounded};

/// The cards with exact totals.
pub fn details(run: &Run) -> String {
    if run.hifi.is_some() {
        return sources(&run.job);
    }
    [hottest(run), totals(run), rounds(run), sources(&run.job)].concat()
}

fn hottest(run: &Run) -> String {
    let rows = run.hottest.iter().take(10).map(|(kmer, count)| {
        [kmer.clone(), exact(*count), format!("{}%", rounded(100.0 * *count as f64 / run.kmers_total.max(1) as f64))]
    });
    let table = table("wide sequence", ["K-mer", "Times seen", "Share of all"], rows);
    card(
        "Hottest k-mers",
        "A run of C or G is usually a dark cycle of the sequencer, and a short period a satellite.",
        &table,
    )
}

fn totals(run: &Run) -> String {
    let totals = [
        ("Reads", run.job.reads),
        ("Pairs among them", run.job.pairs),
        ("Bases read", run.job.bases),
        ("K-mer occurrences", run.kmers_total),
        ("Distinct k-mers", run.kmers_distinct),
        ("Solid k-mers", run.kmers_solid),
        ("Contigs", run.contigs),
        ("Bases in contigs", run.contig_bases),
    ];
    let rows = totals.into_iter().map(|(name, total)| [name.to_string(), exact(total)]);
    let note = format!("K-mers are the first round's. The CRC-32 of the contigs is {:08x}.", run.contigs_crc32);
    card("Totals", &note, &table("", ["Of", "Exactly"], rows))
}

fn rounds(run: &Run) -> String {
    let rows = run.rounds.iter().map(|round| {
        [round.k as u64, round.min_count, round.kmers_solid, round.join_rounds.into(), round.contigs].map(exact)
    });
    let note = match run.options.unitigs {
        true => "Every maximal unitig was written, with no cleaning.".into(),
        false => format!("Contigs of {} bases or more were written.", run.options.min_contig_len),
    };
    card("Rounds", &note, &table("", ["k", "Min-count", "Solid k-mers", "Joining rounds", "Contigs"], rows))
}
