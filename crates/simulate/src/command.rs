//! The options of `thresh simulate`, and the steps of that command.

use std::io::{Write, stderr, stdout};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use clap::value_parser;
use thresh_files::SimulatedFiles;

use crate::long_reads::{LongReads, Technology};
use crate::output::{
    GENOME_FILES, Layout, write_file, write_genome, write_hic, write_long_reads, write_reads, write_relative,
};
use crate::place::place_contigs;
use crate::random::Rng;
use crate::relative::Relative;
use crate::truth::TruthCounter;
use crate::{CerealRecipe, PlantRecipe, Profile, Recipe, Shard, Simulation, Truth, cover_genome, verify_contigs};

const PROBES: &str = "probes.fa";

const DETAILS: &str = "\
It writes paired reads (L1_R1.fq, L1_R2.fq, ...), genome.fa, repeats.bed and truth.json. The same options give the \
same reads on any machine.";

/// The options of `thresh simulate`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = DETAILS)]
pub struct Args {
    /// The folder to write into
    #[arg(short, long, value_name = "DIR", required_unless_present_any = ["verify_contigs", "cover_genome", "place_contigs", "sum_truth"])]
    out: Option<PathBuf>,
    /// The kind of genome and reads. The options under "Genome" and "Reads" override it
    #[arg(long, value_enum, default_value = "wheat")]
    profile: Profile,
    /// The length of all chromosomes together, such as 50k, 100M or 16G
    #[arg(long, value_name = "BASES", default_value = "1M", value_parser = parse_bases)]
    genome_size: u64,
    /// The source of all randomness
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Make only part I of N (from 0) of the reads. Each part is drawn from the whole genome
    #[arg(long, value_name = "I/N")]
    shard: Option<Shard>,
    /// Threads to use [default: all cores]
    #[arg(short, long)]
    threads: Option<NonZero<u16>>,
    #[command(flatten)]
    overrides: Overrides,
    /// Make long reads of the chromosomes too, in long.fq. They are not in truth.json
    #[arg(long, value_enum, value_name = "KIND", help_heading = "Reads")]
    long_reads: Option<Technology>,
    /// Bases of long reads for each base of the genome
    #[arg(long, value_name = "X", default_value_t = 5.0, requires = "long_reads", help_heading = "Reads")]
    long_coverage: f64,
    /// Errors per base of the long reads [default: that of their kind]
    #[arg(long, value_name = "RATE", requires = "long_reads", help_heading = "Reads")]
    long_error_rate: Option<f64>,
    /// Make Hi-C reads too, in hic_R1.fq and hic_R2.fq, with X bases for each base of the genome. They are not in truth.json
    #[arg(long, value_name = "X", conflicts_with = "mate_pairs", help_heading = "Reads")]
    hic: Option<f64>,
    /// Write the genome of a related accession to relative.fa, with so many differences per base, and a few rearrangements
    #[arg(long, value_name = "RATE", help_heading = "Genome")]
    relative: Option<f64>,
    #[command(flatten)]
    plant: PlantOverrides,
    #[command(flatten)]
    cereal: CerealOverrides,
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    checks: Checks,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Genome")]
struct Overrides {
    /// Subgenomes, all descended from one ancestor
    #[arg(long, value_name = "N")]
    ploidy: Option<u64>,
    /// Chromosomes in each subgenome [default: 1]
    #[arg(long, value_name = "N")]
    chromosomes: Option<u64>,
    /// Substitutions per base between two subgenomes
    #[arg(long, value_name = "RATE")]
    divergence: Option<f64>,
    /// The share of the genome in transposons
    #[arg(long, value_name = "SHARE")]
    transposons: Option<f64>,
    /// Transposon families for each megabase. With `--profile plant` there are at most 4,096 in all
    #[arg(long, value_name = "N")]
    families_per_mb: Option<f64>,
    /// Substitutions per base in the oldest copies of a transposon
    #[arg(long, value_name = "RATE")]
    transposon_age: Option<f64>,
    /// The share of the genome in tandem arrays
    #[arg(long, value_name = "SHARE")]
    satellites: Option<f64>,
    /// Monomers that the arrays are made of
    #[arg(long, value_name = "N")]
    satellite_families: Option<u64>,
    /// The share of a chromosome's repeats that the others lack
    #[arg(long, value_name = "SHARE")]
    private_repeats: Option<f64>,
    /// Up to 32 letters to plant all over the genome, at --motif-rate
    #[arg(long, value_name = "SEQ")]
    motif: Option<String>,
    /// The share of 32-base words that begin with the motif
    #[arg(long, value_name = "SHARE")]
    motif_rate: Option<f64>,
    /// Bases read for each base of the genome [default: 40]
    #[arg(long, value_name = "X", help_heading = "Reads")]
    coverage: Option<f64>,
    /// How much coverage varies along the genome, from 0 to 0.99
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    unevenness: Option<f64>,
    /// The length of every read [default: 150]
    #[arg(long, value_name = "BASES", help_heading = "Reads")]
    read_length: Option<usize>,
    /// The mean length of a fragment [default: 400]
    #[arg(long, value_name = "BASES", help_heading = "Reads")]
    insert_size: Option<u64>,
    /// Make Nextera mate pairs of the same genome instead, from fragments of this mean length, as in 3k
    #[arg(long, value_name = "BASES", value_parser = parse_bases, help_heading = "Reads")]
    mate_pairs: Option<u64>,
    /// Miscalls per base
    #[arg(long, value_name = "RATE", help_heading = "Reads")]
    error_rate: Option<f64>,
    /// The share of fragments whose reads run into the adapter and poly-G
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    short_inserts: Option<f64>,
    /// The share of fragments with no insert
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    adapter_dimers: Option<f64>,
    /// The share of GGC motifs after which half of the reads end in a tail of quality 2, with errors that recur
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    dephasing: Option<f64>,
    /// Places of 40 bases that no fragment spans, for each megabase
    #[arg(long, value_name = "N", help_heading = "Reads")]
    dropouts_per_mb: Option<f64>,

    /// The share of the places at which fragments can end, as after tagmentation [default: 1]
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    cut_sites: Option<f64>,

    /// With --profile plant, the share of the fragments that are of the second haplotype, as of a second strain [default: 0.5]
    #[arg(long, value_name = "SHARE", help_heading = "Reads")]
    second_haplotype: Option<f64>,
    // It makes a hostile input, which once gave one owner of 1,000 nodes 2.9 times the mean. It is off because
    // sequencers give reads in no order. Turn it on to test the balance of the owners. See
    // journal/sparser-minimizers.md.
    /// Sort the reads by position. A shard is then a slice of the genome
    #[arg(long, help_heading = "Reads")]
    sorted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "With --profile plant or cereal")]
struct PlantOverrides {
    /// Variants per base between two haplotypes, of which a tenth are indels [default: 0.005, or 0 for a cereal]
    #[arg(long, value_name = "RATE")]
    heterozygosity: Option<f64>,
    /// The share of fragments from the plastid and the mitochondrion [default: 0.04]
    #[arg(long, value_name = "SHARE")]
    organelles: Option<f64>,
    /// Coverage at 20% and 70% GC is 1/(1+X) of that at 45% [default: 1.5]
    #[arg(long, value_name = "X")]
    gc_bias: Option<f64>,
    /// The share of pairs that are PCR duplicates [default: 0.08]
    #[arg(long, value_name = "SHARE")]
    duplicates: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "With --profile cereal")]
struct CerealOverrides {
    /// The share of transposons within 0.2% of an active element. A third of those equal it [default: 0.25]
    #[arg(long, value_name = "SHARE")]
    young_transposons: Option<f64>,
    /// The share of the genome in segmental duplications of up to 100 kb [default: 0.03]
    #[arg(long, value_name = "SHARE")]
    duplications: Option<f64>,
    /// The share of the genome in satellite arrays of up to 260 kb [default: 0.015]
    #[arg(long, value_name = "SHARE")]
    long_arrays: Option<f64>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Files")]
struct Files {
    /// Files of reads: pairs of R1 and R2 if even, interleaved if odd [default: 2, or 16 when lopsided]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    files: Option<u64>,
    /// Make the first lane this many times as large as each other one
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..1 << 32))]
    file_ratio: Option<u64>,
    // It makes the files a quarter as large: 0.85 GB against 3.4 for one shard. It is off because that shard then took
    // 12.6 s against 2. Turn it on if the disk is small, or to time a job on input like a user's. See
    // journal/simulator.md.
    /// Compress the reads, and any relative
    #[arg(long)]
    gzip: bool,
    // It gives the truth for `thresh score` beside a shard; its cost was not measured. It is off because every host
    // would write the whole genome. Turn it on for one of the shards. See journal/simulator.md.
    /// Write genome.fa and repeats.bed even with --shard
    #[arg(long)]
    genome: bool,
    // It saves a byte of disk for each base of the genome; the time was not measured. It is off because `thresh score`
    // needs the genome. Turn it on if only the reads are wanted. See journal/simulator.md.
    /// Do not write genome.fa and repeats.bed
    #[arg(long, conflicts_with = "genome")]
    no_genome: bool,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Checking an assembly")]
struct Checks {
    /// The k-mer lengths whose occurrences truth.json totals
    #[arg(short, value_name = "K", value_delimiter = ',', default_value = "31,63,127")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(thresh_dna::LEAST_K as u64..=thresh_dna::GREATEST_K as u64))]
    k: Vec<usize>,
    /// Count the hot k-mers and N each of genomic, miscalled and random ones, for the first K. They go to probes.fa,
    /// and their counts to truth.json
    #[arg(long, value_name = "N", default_value_t = 0)]
    probes: u64,
    /// Make no reads: add up the truth files of all shards, and print the sum
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["out", "verify_contigs"])]
    sum_truth: Vec<PathBuf>,
    /// Make no reads: compare a sample of these contigs with the genome, and print their errors
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "out")]
    verify_contigs: Vec<PathBuf>,
    /// Make no reads: look for a sample of the genome in these contigs, and print the share that was found
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["out", "verify_contigs", "sum_truth"])]
    cover_genome: Vec<PathBuf>,
    /// Make no reads: print where these long contigs lie in the genome, as PAF with a line for each collinear block
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["out", "verify_contigs", "cover_genome", "sum_truth"])]
    place_contigs: Vec<PathBuf>,
    /// The contigs, or the places of the genome, to look for
    #[arg(long, value_name = "N", default_value_t = 2000)]
    sample: usize,
    /// Pass over shorter contigs, which are often made of recurring miscalls
    #[arg(long, value_name = "BASES", default_value_t = 150)]
    min_len: usize,
    /// Fail if a smaller share of the sampled contigs is free of errors
    #[arg(long, value_name = "SHARE", default_value_t = 0.9)]
    min_found: f64,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    if !args.checks.sum_truth.is_empty() {
        let shards = args.checks.sum_truth.iter().map(|path| read_truth(path)).collect::<Result<_>>()?;
        writeln!(stdout(), "{}", serde_json::to_string_pretty(&Truth::sum(shards)?)?)?;
        return Ok(());
    }
    for (option, value, most) in [
        ("--long-coverage", Some(args.long_coverage), 1000.0),
        ("--long-error-rate", args.long_error_rate, 0.1),
        ("--hic", args.hic, 1000.0),
        ("--relative", args.relative, 0.1),
    ] {
        ensure!(value.is_none_or(|value| (0.0..=most).contains(&value)), "{option} must be from 0 to {most}");
    }
    let recipe = args.overrides.clone().apply(Recipe::new(args.profile, args.genome_size, args.seed));
    let (plant, cereal) = (args.plant.apply(recipe.plant)?, args.cereal.apply(recipe.cereal)?);
    let simulation = Simulation::new(&Recipe { plant, cereal, ..recipe })?;
    let threads =
        args.threads.map(NonZero::from).or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    match &args.out {
        Some(dir) => write(&simulation, &args, dir, threads),
        None if !args.checks.cover_genome.is_empty() => {
            let coverage = cover_genome(simulation.genome(), &args.checks.cover_genome, args.checks.sample)?;
            writeln!(stdout(), "{}", serde_json::to_string(&coverage)?)?;
            Ok(())
        }
        None if !args.checks.place_contigs.is_empty() => {
            place_contigs(simulation.genome(), &args.checks.place_contigs, &mut stdout().lock())
        }
        None => verify(&simulation, &args, threads),
    }
}

fn write(simulation: &Simulation, args: &Args, dir: &Path, threads: usize) -> Result<()> {
    let (files, file_ratio) = if args.profile == Profile::Lopsided { (16, 1000) } else { (2, 1) };
    let layout = Layout {
        shard: args.shard.unwrap_or(Shard::WHOLE),
        files: args.files.files.unwrap_or(files),
        file_ratio: args.files.file_ratio.unwrap_or(file_ratio),
        gzip: args.files.gzip,
    };
    let with_genome = args.files.genome || (args.shard.is_none() && !args.files.no_genome);
    let truth_name = format!("{}truth.json", layout.prefix());
    let mut names = layout.names();
    names.push(truth_name.clone());
    names.extend(args.long_reads.map(|_| layout.long_name()));
    names.extend(args.hic.iter().flat_map(|_| layout.hic_names()));
    names.extend(args.relative.map(|_| layout.relative_name().to_owned()));
    names.extend(GENOME_FILES.iter().filter(|_| with_genome).map(|&name| name.to_owned()));
    names.extend((args.checks.probes > 0).then(|| PROBES.to_owned()));
    let cannot_write = || format!("cannot write in {}", dir.display());
    let whole = serde_json::json!({"recipe": simulation.recipe(), "shards": layout.shard.count});
    let mut folder = SimulatedFiles::begin(dir, &layout.prefix(), whole, &names).with_context(cannot_write)?;

    if with_genome {
        write_genome(simulation.genome(), &mut folder, threads)?;
    }
    let counter = TruthCounter::new(simulation, &args.checks.k, args.checks.probes);
    let truth = write_reads(simulation, layout, &counter, &mut folder, threads)?;
    if let Some(technology) = args.long_reads {
        write_long_reads(
            LongReads { simulation, technology, coverage: args.long_coverage, error_rate: args.long_error_rate },
            layout,
            &mut folder,
            threads,
        )?;
    }
    if let Some(coverage) = args.hic {
        write_hic(simulation, coverage, layout, &mut folder, threads)?;
    }
    if let Some(divergence) = args.relative {
        let relative = Relative { genome: simulation.genome(), divergence, rng: Rng::new(args.seed, "relative") };
        write_relative(relative, layout, &mut folder, threads)?;
    }
    if !truth.probes.is_empty() {
        let records = truth.probes.iter().enumerate().map(|(number, probe)| format!(">{number}\n{}\n", probe.kmer));
        write_file(&mut folder, PROBES, records.collect::<String>().as_bytes())?;
    }
    write_file(&mut folder, &truth_name, &serde_json::to_vec_pretty(&truth)?)?;
    folder.install().with_context(cannot_write)?;
    // The files are whole, whether or not the log has room to say so.
    let place = dir.display().to_string().replace(char::is_control, "?");
    let long = args.long_reads.map(|_| format!(", {}x of long reads", args.long_coverage)).unwrap_or_default();
    let hic = args.hic.map(|coverage| format!(", {coverage}x of Hi-C")).unwrap_or_default();
    let _ = writeln!(stderr(), "wrote {} short reads ({} bases){long}{hic} to {place}", truth.reads, truth.bases);
    Ok(())
}

fn verify(simulation: &Simulation, args: &Args, threads: usize) -> Result<()> {
    let Checks { verify_contigs: ref files, sample, min_len, min_found, .. } = args.checks;
    let verification = verify_contigs(simulation.genome(), files, sample, min_len, threads)?;
    writeln!(stdout(), "{}", serde_json::to_string_pretty(&verification)?)?;
    let (found, sampled) = (verification.found, verification.sampled);
    ensure!(sampled > 0, "no contig has {min_len} bases or more: lower --min-len");
    ensure!(
        found as f64 >= min_found * sampled as f64,
        "only {found} of {sampled} contigs are in the genome: the assembly is wrong, or the reads had other options"
    );
    Ok(())
}

fn read_truth(path: &Path) -> Result<Truth> {
    let read = || anyhow::Ok(serde_json::from_str(&thresh_files::read_text(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl Overrides {
    fn apply(self, recipe: Recipe) -> Recipe {
        Recipe {
            ploidy: self.ploidy.unwrap_or(recipe.ploidy),
            chromosomes: self.chromosomes.unwrap_or(recipe.chromosomes),
            divergence: self.divergence.unwrap_or(recipe.divergence),
            transposons: self.transposons.unwrap_or(recipe.transposons),
            families_per_mb: self.families_per_mb.unwrap_or(recipe.families_per_mb),
            transposon_age: self.transposon_age.unwrap_or(recipe.transposon_age),
            satellites: self.satellites.unwrap_or(recipe.satellites),
            satellite_families: self.satellite_families.unwrap_or(recipe.satellite_families),
            private_repeats: self.private_repeats.unwrap_or(recipe.private_repeats),
            motif: self.motif.unwrap_or(recipe.motif),
            motif_rate: self.motif_rate.unwrap_or(recipe.motif_rate),
            coverage: self.coverage.unwrap_or(recipe.coverage),
            unevenness: self.unevenness.unwrap_or(recipe.unevenness),
            read_length: self.read_length.unwrap_or(recipe.read_length),
            insert_size: self.insert_size.unwrap_or(recipe.insert_size),
            error_rate: self.error_rate.unwrap_or(recipe.error_rate),
            short_inserts: self.short_inserts.unwrap_or(recipe.short_inserts),
            adapter_dimers: self.adapter_dimers.unwrap_or(recipe.adapter_dimers),
            dephasing: self.dephasing.unwrap_or(recipe.dephasing),
            dropouts_per_mb: self.dropouts_per_mb.unwrap_or(recipe.dropouts_per_mb),
            cut_sites: self.cut_sites,
            second_haplotype: self.second_haplotype,
            mate_pairs: self.mate_pairs,
            sorted: self.sorted || recipe.sorted,
            ..recipe
        }
    }
}

impl PlantOverrides {
    fn apply(self, plant: Option<PlantRecipe>) -> Result<Option<PlantRecipe>> {
        ensure!(
            plant.is_some() || self == Self::default(),
            "--heterozygosity, --organelles, --gc-bias and --duplicates need --profile plant"
        );
        Ok(plant.map(|plant| PlantRecipe {
            heterozygosity: self.heterozygosity.unwrap_or(plant.heterozygosity),
            organelles: self.organelles.unwrap_or(plant.organelles),
            gc_bias: self.gc_bias.unwrap_or(plant.gc_bias),
            duplicates: self.duplicates.unwrap_or(plant.duplicates),
        }))
    }
}

impl CerealOverrides {
    fn apply(self, cereal: Option<CerealRecipe>) -> Result<Option<CerealRecipe>> {
        ensure!(
            cereal.is_some() || self == Self::default(),
            "--young-transposons, --duplications and --long-arrays need --profile cereal"
        );
        Ok(cereal.map(|cereal| CerealRecipe {
            young_transposons: self.young_transposons.unwrap_or(cereal.young_transposons),
            duplications: self.duplications.unwrap_or(cereal.duplications),
            long_arrays: self.long_arrays.unwrap_or(cereal.long_arrays),
        }))
    }
}

/// Reads `4600`, `50k`, `2.5Mb` or `16G`. The units are powers of ten.
pub fn parse_bases(text: &str) -> Result<u64, &'static str> {
    let number =
        text.to_ascii_lowercase().trim_end_matches('b').replace('k', "e3").replace('m', "e6").replace('g', "e9");
    let bases = number.parse::<f64>().ok().filter(|bases| (1.0..=1e13).contains(bases));
    bases.map(|bases| bases.round() as u64).ok_or("give a number of bases, such as 50k, 100M or 16G")
}
