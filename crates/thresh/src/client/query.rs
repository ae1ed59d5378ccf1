//! `thresh query`, which prints the exact counts of k-mers from a job that was started with `--serve`.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use thresh_cluster::Client;
use thresh_dna::{Kmer, with_width};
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
    let mut out = BufWriter::new(std::io::stdout().lock());
    let mut answer = |kmers: &mut Vec<Kmer<W>>| -> Result<()> {
        let counts = Handle::current().block_on(client.counts(kmers))?;
        for (kmer, count) in kmers.drain(..).zip(counts) {
            out.write_all(&kmer.letters(k))?;
            writeln!(out, "\t{count}")?;
        }
        Ok(out.flush()?)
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
            letters.windows(k).filter_map(Kmer::from_letters).try_for_each(|kmer| {
                kmers.push(kmer);
                if kmers.len() < BATCH { Ok(()) } else { answer(&mut kmers) }
            })
        })?;
    }
    answer(&mut kmers)
}
