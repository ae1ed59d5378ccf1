//! The first sections of the page, which show whether the assembly is good and what the reads were like.

use crate::html::{card, table};
use crate::text::{exact, percent, sentence};
use crate::{COMPLETENESS_K, Measurements, Run, assembly_plots, libraries, plots};

/// The cards on the contigs.
pub fn assembly(run: &Run, measurements: &Measurements) -> String {
    if run.contigs == 0 {
        return card("Contig lengths", "There are no contigs. Try a lower -k, --min-count or --min-contig-len.", "");
    }
    let completeness = if run.hifi.is_some() { String::new() } else { completeness(run, measurements) };
    [lengths(run), cumulative_length(run), completeness, depth_against_gc(measurements)].concat()
}

/// The cards on the reads.
pub fn reads(run: &Run, measurements: &Measurements) -> String {
    if let Some(hifi) = run.hifi {
        return libraries::cards(&run.libraries) + &hifi.cards(measurements);
    }
    let long_reads = run.long_reads.map(|it| card("Long reads", &sentence(&it.describe()), "")).unwrap_or_default();
    [libraries::cards(&run.libraries), long_reads, trimming(run), spectra(run, measurements)].concat()
}

fn lengths(run: &Run) -> String {
    let dashed =
        if run.estimate.is_some() { " The dashed curve is NGx, which counts from the genome's size." } else { "" };
    card(
        "Contig lengths (Nx)",
        &format!("The longest has {} bases.{dashed}", exact(run.longest_contig)),
        &assembly_plots::nx(run),
    )
}

fn cumulative_length(run: &Run) -> String {
    let note = "A good assembly rises steeply, and ends near the size of the genome.";
    card("Cumulative length", note, &assembly_plots::cumulative_length(run))
}

fn completeness(run: &Run, measurements: &Measurements) -> String {
    let title = "The reads' k-mers in the contigs";
    if measurements.sampled_kmers.is_empty() {
        return card(title, "This needs a sample of the k-mers, which --unitigs does not take.", "");
    }
    let found =
        run.kmer_completeness.map(|share| format!("The contigs hold {} of those beyond the errors. ", percent(share)));
    let collapsed = run.pairing.as_ref().is_some_and(|pairing| pairing.collapsed_alleles);
    let grey = match collapsed {
        true => "Grey at half of the depth is the other allele. In the main peak it is lost sequence.",
        false => "Grey on the far left is errors. In the main peak it is lost sequence.",
    };
    let note = format!("A sample of the {COMPLETENESS_K}-mers. {}{grey}", found.unwrap_or_default());
    card(title, &note, &assembly_plots::kmers_in_contigs(&measurements.sampled_kmers, run.usual_count(measurements)))
}

fn depth_against_gc(measurements: &Measurements) -> String {
    let note = "Strong colour means many bases. One genome makes one cloud, with repeats above it. Organelles lie far \
                above, and contaminants usually to one side.";
    card("Depth against GC content", note, &assembly_plots::depth_against_gc(measurements))
}

fn trimming(run: &Run) -> String {
    let Some(trimming) = run.trimming else { return card("Trimming", "The reads were not trimmed.", "") };
    let rows = [
        ["Adapters".into(), exact(trimming.adapter_reads), exact(trimming.adapter_bases)],
        ["of which dimers".into(), exact(trimming.dimer_reads), "–".into()],
        ["Low-quality tails".into(), exact(trimming.low_quality_reads), exact(trimming.low_quality_bases)],
        ["Poly-G tails".into(), exact(trimming.poly_g_reads), exact(trimming.poly_g_bases)],
    ];
    let note =
        format!("{:.2}% of the bases were trimmed.", 100.0 * trimming.bases() as f64 / run.job.bases.max(1) as f64);
    card("Trimming", &note, &table("", ["Trimmed", "Reads", "Bases"], rows.into_iter()))
}

fn spectra(run: &Run, Measurements { spectrum, .. }: &Measurements) -> String {
    let Some(round) = run.rounds.first() else { return String::new() };
    let note = match run.estimate {
        Some(_) => "All distinct k-mers, of which the grey are dropped. The dashed line is the depth of one copy.",
        None => "No peak stands clear of the errors, so nothing is estimated.",
    };
    card(&format!("Spectrum at k = {}", round.k), note, &plots::spectrum(spectrum, round.min_count, run.depth(round.k)))
        + &card(
            "The whole tail",
            "Distinct k-mers; far to the right are repeats and organelles.",
            &plots::tail(spectrum),
        )
}
