//! `thresh query`, which prints the exact counts of k-mers from a job that was started with `--serve`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use thresh_cluster::Client;
use thresh_dna::{Kmer, base_of, spell_word, with_width};
use tokio::runtime::Handle;

use super::Contact;

/// This many k-mers are looked up together.
const BATCH: usize = 1 << 17;

const DETAILS: &str = "It waits until counting is over, unless the job makes no progress for --timeout. Then it prints each \
                       k-mer and its count, with a tab between them.";

#[derive(clap::Args)]
#[command(after_help = DETAILS)]
pub struct Args {
    /// K-mers of the job's first k, on either strand
    #[arg(value_name = "KMER", required_unless_present = "fasta")]
    kmers: Vec<String>,

    /// Look up every k-mer of this FASTA or FASTQ file, in order; those with letters other than ACGT are left out
    #[arg(long, value_name = "FILE")]
    fasta: Option<PathBuf>,

    #[command(flatten)]
    contact: Contact,
}

pub fn run(args: &Args) -> Result<()> {
    args.contact.with_client(async |client| {
        let k = client.k().await?;
        tokio::task::block_in_place(|| with_width!(k, W => query::<W>(args, &client, k)))
    })
}

fn query<const W: usize>(args: &Args, client: &Client, k: usize) -> Result<()> {
    let (mut out, mut lines) = (std::io::stdout().lock(), Vec::new());
    let mut answer = |kmers: &mut Vec<Kmer<W>>| -> Result<()> {
        let counts = Handle::current().block_on(client.counts(kmers))?;
        lines.clear();
        for (kmer, count) in kmers.drain(..).zip(counts) {
            lines.extend_from_slice(&kmer.0.map(spell_word).as_flattened().as_flattened()[..k]);
            lines.push(b'\t');
            lines.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
            lines.push(b'\n');
        }
        Ok(out.write_all(&lines).and_then(|()| out.flush())?)
    };
    let mut kmers = Vec::new();
    for given in &args.kmers {
        ensure!(given.len() == k, "`{given}` has {} letters, but the job counts {k}-mers", given.len());
        kmers.push(
            Kmer::from_letters(given.as_bytes()).with_context(|| format!("`{given}` has a letter other than ACGT"))?,
        );
    }
    if let Some(path) = &args.fasta {
        thresh_reads::for_each_record(path, |_, letters| {
            kmers_of(letters, k).try_for_each(|kmer| {
                kmers.push(kmer);
                if kmers.len() < BATCH { Ok(()) } else { answer(&mut kmers) }
            })
        })?;
    }
    answer(&mut kmers)
}

/// The k-mers of some letters in order, without those that have any other than ACGT.
fn kmers_of<const W: usize>(letters: &[u8], k: usize) -> impl Iterator<Item = Kmer<W>> {
    let (mut kmer, mut bases) = (Kmer([0; W]), 0);
    letters.iter().filter_map(move |&letter| {
        (kmer, bases) = base_of(letter).map_or((kmer, 0), |base| (kmer.successor(base, k), bases + 1));
        (bases >= k).then_some(kmer)
    })
}
