//! Makes BAM and CRAM of simulated reads.

use std::path::Path;
use std::process::Command;

/// Runs samtools in a folder.
pub fn samtools(folder: &Path, arguments: &str) {
    let output = Command::new("samtools").args(arguments.split(' ')).current_dir(folder).output();
    let output = output.expect("this test needs samtools");
    assert!(output.status.success(), "{arguments}: {}", output.stderr.escape_ascii());
}

/// Places the pairs of two FASTQ texts anywhere in the first sequence of a genome, with their second mates on the reverse strand.
/// One in ten has its mates far apart.
pub fn sam_of_pairs(mates: [&str; 2], genome: &str) -> String {
    let (name, letters) = genome.split('>').nth(1).unwrap().split_once('\n').unwrap();
    let (name, length) = (name.split(' ').next().unwrap(), letters.lines().map(str::len).sum::<usize>());
    let (mut sam, mut random) = (format!("@SQ\tSN:{name}\tLN:{length}\n"), fastrand::Rng::with_seed(1));
    let [firsts, seconds] = mates.map(|text| Vec::from_iter(text.lines()));
    for (pair, (first, second)) in firsts.chunks(4).zip(seconds.chunks(4)).enumerate() {
        let at = random.usize(1..length - 500);
        let mate_at = if random.u8(..10) == 0 { random.usize(1..length - 500) } else { at + 250 };
        let complement = |letter| "ACGT".find(letter).map_or('N', |base| ['T', 'G', 'C', 'A'][base]);
        let reversed = [String::from_iter(second[1].chars().rev().map(complement)), second[3].chars().rev().collect()];
        for (flags, at, [letters, scores]) in
            [(97, at, [first[1], first[3]]), (145, mate_at, [&reversed[0], &reversed[1]])]
        {
            sam += &format!("r{pair}\t{flags}\t{name}\t{at}\t60\t{}M\t*\t0\t0\t{letters}\t{scores}\n", letters.len());
        }
    }
    sam
}
