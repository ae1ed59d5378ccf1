//! Parses the values of single options, and says what is wrong with one in the user's terms.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use thresh_dna::{GREATEST_K, LEAST_K, all_ks};
use thresh_files::ListFile;
use thresh_reads::url;
use thresh_rules::Haplotypes;

use crate::process::look::Look;

/// The address that is listed for a node that was never started. Connections to it are refused at once.
pub const NOWHERE: &str = "127.0.0.1:0";

/// The value of `--min-count`, which is `None` for `auto`.
#[derive(Clone, Copy)]
pub struct MinCount(pub Option<u64>);

/// The paths that `--list` names.
#[derive(Clone)]
pub struct List(pub Vec<PathBuf>);

/// Reads a list of paths. That is done once, with the command line, since the list may come from a pipe.
pub fn read_list(list: PathBuf) -> Result<List, String> {
    let list = crate::args::lanes::absolute(&list).unwrap_or(list);
    let _look = Look::at_input(&list).filter(|_| thresh_reads::is_regular_file(&list));
    let read = |file: File| {
        let (guard, text) = (ListFile::of(&file)?, io::read_to_string(thresh_reads::StreamFile::new(file)?)?);
        let text = text.trim_start_matches('\u{feff}');
        let lines = text.split(['\n', '\r']).map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let paths = lines
            .map(|it| url::name_of_line(it).map(PathBuf::from).map_err(io::Error::other))
            .collect::<io::Result<Vec<_>>>()?;
        guard.ensure_may_repeat(|| paths.is_empty() || paths.iter().any(|path| may_name_reads(path)))?;
        paths.iter().try_for_each(|path| guard.ensure_may_name(path))?;
        if guard.is_foreign() && paths.iter().any(|path| url::needs_own_credentials(path)) {
            return Err(io::Error::other(
                "it is another user's, and names objects that your credentials would open; use your own copy",
            ));
        }
        Ok((text.trim().is_empty(), paths))
    };
    match thresh_reads::open_file(&list).and_then(read) {
        // Any error that is returned here gets the exit code of a wrong command line.
        Err(error) if crate::process::exit::may_pass(&error) => {
            crate::process::exit::with(&thresh_reads::InputError::unreadable(&list, error).into())
        }
        Err(error) => Err(format!("cannot read it as a list of paths, one on each line: {error}")),
        Ok((true, _)) if !thresh_reads::is_regular_file(&list) => {
            Err("it names no files; check the command that writes it".to_owned())
        }
        Ok((_, paths)) => Ok(List(paths)),
    }
}

/// The reads of a job that is resumed may be gone.
fn may_name_reads(path: &Path) -> bool {
    let name = path.to_string_lossy().to_lowercase();
    path.exists()
        || url::is_url(path)
        || name.split('.').skip(1).any(|it| ["fq", "fastq", "fa", "fasta", "fna", "bam", "cram", "gz"].contains(&it))
}

/// Reads the value of `--peers`.
pub fn peer_list(given: &str) -> Result<Vec<String>> {
    let has_port = |peer: &str| peer.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let text = match given.strip_prefix('@') {
        Some(path) => {
            let read = |file: File| {
                let (guard, text) = (ListFile::of(&file)?, io::read_to_string(file)?);
                guard.ensure_may_repeat(|| text.split_whitespace().any(has_port)).map(|()| text)
            };
            thresh_files::open_input(path)
                .and_then(read)
                .with_context(|| format!("cannot read the list of peers, {path}"))?
        }
        None => given.replace(',', "\n"),
    };
    let peers: Vec<String> =
        text.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace).map(str::to_owned).collect();
    for peer in &peers {
        ensure!(has_port(peer), "the peer `{peer}` has no port; write it as host:port");
    }
    let mut seen = BTreeSet::new();
    ensure!(
        !peers.is_empty() && peers.iter().all(|peer| peer == NOWHERE || seen.insert(peer)),
        "list each peer once, as host:port"
    );
    Ok(peers)
}

pub fn parse_ranks(text: &str) -> Result<BTreeSet<usize>, &'static str> {
    let run = |run: &str| {
        let (first, last) = run.split_once('-').unwrap_or((run, run));
        let (first, last) = (first.parse::<u16>().ok()?, last.parse::<u16>().ok()?);
        (first <= last).then_some(usize::from(first)..=usize::from(last))
    };
    let runs: Option<Vec<_>> = text.split(',').map(run).collect();
    Ok(runs.ok_or("give ranks and ranges of them, as in 2,5-7")?.into_iter().flatten().collect())
}

pub fn parse_k(text: &str) -> Result<usize, String> {
    match text.parse::<usize>() {
        Ok(k) if all_ks().any(|it| it == k) => Ok(k),
        Ok(k) if all_ks().any(|it| it + 1 == k) => {
            Err(format!("k must be odd, so that no k-mer is its own reverse complement; try {}", k - 1))
        }
        _ => Err(format!("k must be an odd number from {LEAST_K} to {GREATEST_K}")),
    }
}

pub fn parse_two_files(text: &str) -> Result<[PathBuf; 2], &'static str> {
    let files: Vec<_> = text.split(',').filter(|file| !file.is_empty()).map(PathBuf::from).collect();
    files.try_into().map_err(|_| "give the two files of one library, as in mates_R1.fq,mates_R2.fq")
}

pub fn parse_prefix(text: &str) -> Result<String, &'static str> {
    thresh_rules::format::Names::check_prefix(text).map(|()| text.to_owned())
}

pub fn parse_haplotypes(text: &str) -> Result<Haplotypes, String> {
    match text {
        "auto" => Ok(Haplotypes::Auto),
        "collapse" => Ok(Haplotypes::Collapse),
        "keep" => Ok(Haplotypes::Keep),
        _ => Err("give auto, collapse or keep".to_owned()),
    }
}

pub fn parse_min_count(text: &str) -> Result<MinCount, String> {
    match text.parse() {
        Ok(count @ 1..) => Ok(MinCount(Some(count))),
        _ if text == "auto" => Ok(MinCount(None)),
        _ => Err("give a number from 1 up, or `auto`".to_owned()),
    }
}

/// Parses a time limit. Limits are added to each other and to the clock, so they must be far from overflowing.
pub fn parse_seconds(text: &str) -> Result<u64, &'static str> {
    text.parse::<u32>().map(u64::from).map_err(|_| "give a whole number of seconds, at most 4294967295")
}

/// Parses a size in bytes. A bare K, M, G or T is a power of 1024, as it is for Slurm.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let unit = if text.to_uppercase().ends_with(['K', 'M', 'G', 'T']) { "iB" } else { "" };
    let size = format!("{text}{unit}").parse::<ByteSize>().ok().filter(|size| size.0 > 0);
    size.map(|size| size.0).ok_or_else(|| "give a size such as 512M or 60G".to_owned())
}

pub fn parse_coverage(text: &str) -> Result<f64, &'static str> {
    let coverage = text.trim_end_matches(['x', 'X']).parse().ok();
    coverage.filter(|&it| it > 0.0).ok_or("give a positive number, such as 13")
}
