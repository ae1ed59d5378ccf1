//! Looks at the tables and matrices that a sheet names, and refuses whatever cannot be merged before any merging begins.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thresh_files::out::{KMER_RECORDS, MATRIX, RECEIPT, RUN, SAMPLE_NAMES, SPECTRUM};

use crate::Refusal;
use crate::description::{Contents, Sample};
use crate::reader::{self, Saved};
use crate::sheet::tables::{self, Entry};

/// Says why a table has no threshold, and what to do.
pub(crate) const IN_DOUBT: &str = "may be of an assembly or of reads, so its threshold is not known. If it is of reads, count \
    them without --min-count 1. If it is of an assembly, merge it with --min-count 1, and list that matrix beside any tables of reads";

/// What a matrix is made of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel {
    pub(crate) inputs: Vec<Input>,
    /// See [`Contents::Matrix`].
    pub min_samples: usize,
}

/// One line of the sheet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Input {
    pub saved: Saved,
    /// Its columns. The k-mers of a table's are not known yet.
    pub samples: Vec<Sample>,
}

impl Panel {
    /// Reads a sheet, and the description of each table and matrix in it. Without a `min_count`, each table has its own.
    pub fn read(sheet: &Path, min_count: Option<u64>, min_samples: usize) -> io::Result<Self> {
        let (mut inputs, mut names, mut tables) = (Vec::<Input>::new(), BTreeMap::new(), BTreeMap::new());
        let (entries, list) = tables::read(sheet).map_err(io::Error::other)?;
        list.ensure_may_repeat(|| entries.iter().any(|entry| tables::is_path(&entry.folder)))
            .map_err(|error| io::Error::other(format!("{}: {error}", sheet.display())))?;
        for Entry { line, name, folder } in entries {
            let place = format!("{}, line {line} (`{name}`)", sheet.display());
            let refusal = |flaw: String| io::Error::other(format!("{place}: {flaw}"));
            if folder.contains("://") {
                return Err(refusal("a table cannot be read at a URL; download its folder".into()));
            }
            for file in [RUN, KMER_RECORDS, MATRIX] {
                list.ensure_may_name(&Path::new(&folder).join(file)).map_err(|error| refusal(error.to_string()))?;
            }
            let saved = std::path::absolute(&folder).and_then(|it| Saved::at(&it)).map_err(|error| {
                let may_be_header = inputs.is_empty() && !tables::is_path(&folder);
                let hint =
                    if may_be_header { ". If this is a header, call its columns `sample` and `table`" } else { "" };
                io::Error::new(error.kind(), format!("{place}: {error}{hint}"))
            })?;
            let input = Input::of(&name, &folder, saved, min_count)
                .map_err(|error| io::Error::new(error.kind(), format!("{place}: {error}")))?;
            let (first, k) = (&inputs.first().unwrap_or(&input).saved, input.saved.description.k);
            if k != first.description.k {
                let (other, other_k) = (first.folder.display(), first.description.k);
                return Err(refusal(format!("{folder} has k={k}, and {other} has k={other_k}; count all with one -k")));
            }
            for name in input.samples.iter().map(Sample::word) {
                if let Some(other) = names.insert(name.clone(), line) {
                    return Err(refusal(format!("line {other} has a sample `{name}` too; give each its own name")));
                }
            }
            for (table, Sample { name, .. }) in input.saved.tables().into_iter().zip(&input.samples) {
                if let Some((other, alias)) = table.and_then(|table| tables.insert(table, (line, name.clone()))) {
                    let flaw = format!("the table of `{name}` is on line {other} too, as `{alias}`");
                    return Err(refusal(format!("{flaw}; give each sample its own table")));
                }
            }
            inputs.push(input);
        }
        if min_samples > names.len() / 2 {
            return Err(io::Error::other(format!(
                "no k-mer can be present in {min_samples} of {} samples and absent from as many; lower --min-samples",
                names.len()
            )));
        }
        Ok(Self { inputs, min_samples })
    }

    /// The length of the k-mers.
    pub fn k(&self) -> usize {
        self.inputs[0].saved.description.k
    }

    /// The files that hold the k-mers of the inputs.
    pub fn files(&self) -> Vec<PathBuf> {
        self.inputs.iter().flat_map(|input| input.saved.files()).collect()
    }

    /// A line for each input, which differs for any other content or name.
    pub fn lines(&self) -> Vec<String> {
        let line = |Input { saved: Saved { folder, description }, samples }: &Input| {
            let names = Vec::from_iter(samples.iter().map(|it| format!("{} from count {}", it.name, it.min_count)));
            let (names, kmers, checksum) = (names.join(", "), description.kmers, description.checksum);
            format!("{names}: {}, of {kmers} k-mers with checksum {checksum}", folder.display())
        };
        self.inputs.iter().map(line).collect()
    }

    /// The number of columns.
    pub fn samples(&self) -> usize {
        self.inputs.iter().map(|input| input.samples.len()).sum()
    }
}

impl Input {
    fn of(name: &str, folder: &str, saved: Saved, wanted: Option<u64>) -> io::Result<Self> {
        if saved.folder.to_str().is_none() {
            return refuse(format!("{} is not valid UTF-8; rename it", saved.folder.display()));
        }
        let samples = match saved.description.contents {
            Contents::Table { min_count: least, max_count, auto_min_count, is_in_doubt } => {
                if wanted.is_none() && is_in_doubt {
                    return refuse(format!("{folder} {IN_DOUBT}"));
                }
                let min_count = wanted.unwrap_or(auto_min_count.max(least));
                if !(least..=max_count.into()).contains(&min_count) {
                    return refuse(format!(
                        "{folder} has only counts from {least} to {max_count}, and the threshold is {min_count}; give \
                         a --min-count among those, or count it again. For a threshold that only some samples get, merge \
                         those first, and list their matrix"
                    ));
                }
                if wanted.is_none() && min_count > least && !saved.vouches_for(min_count) {
                    return refuse(format!(
                        "{folder} lacks its {RECEIPT}, and no {SPECTRUM} there confirms its threshold of {min_count}, which \
                         may be damaged; restore its files, count it again, or give --min-count"
                    ));
                }
                vec![Sample { name: name.to_owned(), min_count, kmers: 0 }]
            }
            Contents::Matrix { min_samples: 1.., .. } => {
                return refuse(format!(
                    "{folder} was filtered by --min-samples, and lacks k-mers that other samples may have; list its \
                     tables, or merge them again without that option"
                ));
            }
            Contents::Matrix { ref samples, .. } => as_named(samples, &saved.folder.join(SAMPLE_NAMES))?,
        };
        match samples.iter().find(|sample| wanted.is_some_and(|wanted| wanted != sample.min_count)) {
            Some(Sample { name, min_count, .. }) => refuse(format!(
                "`{name}` was merged into {folder} with a threshold of {min_count}; leave out --min-count, or list its table"
            )),
            None => Ok(Self { saved, samples }),
        }
    }
}

/// Gives the samples of a matrix the names in its list, which the user may have corrected.
fn as_named(samples: &[Sample], list: &Path) -> io::Result<Vec<Sample>> {
    let text = io::read_to_string(reader::open(list)?).map_err(|error| reader::unreadable(list, error))?;
    let names =
        Vec::from_iter(text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|name| !name.is_empty()));
    if names.len() != samples.len() {
        return refuse(format!(
            "{} has {} names for {} samples; restore it",
            list.display(),
            names.len(),
            samples.len()
        ));
    }
    if names.iter().any(|name| name.contains(char::is_control)) {
        return refuse(format!("a name in {} has a tab or another control character; remove that", list.display()));
    }
    let named = |(sample, name): (&Sample, &str)| match sample.word() == name {
        true => sample.clone(),
        false => Sample { name: name.to_owned(), ..*sample },
    };
    Ok(samples.iter().zip(names).map(named).collect())
}

fn refuse<T>(why: Refusal) -> io::Result<T> {
    Err(io::Error::other(why))
}
