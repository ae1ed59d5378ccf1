//! However a sheet was saved, it gives the same samples, or a message that names the cause.

use super::*;

fn rows(bytes: &[u8]) -> Result<Vec<Entry>, String> {
    entries(bytes, |cell| cell.starts_with("tables/"))
}

fn pairs(bytes: &[u8]) -> Vec<[String; 2]> {
    rows(bytes).unwrap().into_iter().map(|row| [row.name, row.folder]).collect()
}

#[test]
fn a_sheet_gives_the_same_rows_however_it_was_saved() {
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut pick = |choices: &[&'static str]| *rng.choice(choices).unwrap();
        let (delimiter, end, quote) = (pick(&["\t", ",", ";"]), pick(&["\n", "\r\n", "\r"]), pick(&["", "\""]));
        let names = ["007", "1E5", "Chinese Spring", "Bánkúti 1201", "#12", "sample1", "NA", "a \"b\"", "x, y"];
        let expected = Vec::from_iter((0..4).map(|at| [pick(&names).to_owned(), format!("tables/{at} é")]));
        let line = |fields: &[&str]| {
            let quoted = |field: &&str| match field.contains(delimiter) || field.contains(['"', '\n']) {
                true => format!("\"{}\"", field.replace('"', "\"\"")),
                false => format!("{quote}{field}{quote}"),
            };
            Vec::from_iter(fields.iter().map(quoted)).join(delimiter) + end
        };
        let mut text =
            match pick(&["", "# made by hand", "Sample ID", "accession_name", "SampleID", "#sample", "Genotype"]) {
                comment @ ("" | "# made by hand") => format!("{comment}{end}"),
                heading => line(&[heading, "Table"]),
            };
        for [name, folder] in &expected {
            text += &line(&[
                name,
                &format!("{folder}{}", pick(&["", " "])),
                pick(&["", "a note", "tall; late", "sown late,\nand/or twice"]),
            ]);
            text += &pick(&["", "\t\n", "\n"]).replace('\t', delimiter).replace('\n', end);
        }
        let (text, with_mark) = (text.trim_end_matches(pick(&[end, "?"])), format!("\u{feff}{text}"));
        let bytes = match pick(&["plain", "marked", "little", "big"]) {
            "plain" => text.into(),
            "marked" => with_mark.into_bytes(),
            "little" => with_mark.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            _ => with_mark.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        };
        assert_eq!(pairs(&bytes), expected, "seed {seed}: {text:?}");
    }
}

#[test]
fn a_header_says_where_the_columns_are_and_may_follow_a_title() {
    for text in ["Path;Origin;Sample\nb;x;a", "Panel 1,,\n\nid,,kmers\na,,b", "sep=;\nname;note;table\na;x;b"] {
        assert_eq!(pairs(text.as_bytes()), [["a", "b"]], "{text}");
    }
    assert!(rows(b"c d\na\tb").unwrap_err().starts_with(", line 1"));
}

#[test]
fn a_sheet_that_was_typed_or_sorted_loses_no_row() {
    let mut accepted = 0;
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let notes = ["", "x", "x", "#N/A", "#12", "# 12", "\"", "\"old seed", "5\" tall", "\"tall\" type", "cultivar"];
        let expected = ["a", "b", "c", "d"].map(|name| [name.to_owned(), format!("tables/{name}")]);
        let mut lines = vec![["sample", "table", "note"]];
        lines.extend(expected.iter().map(|[name, folder]| [name, folder, rng.choice(notes).unwrap()]));
        let (mut columns, delimiter) = ([0, 1, 2], rng.choice(["\t", ",", ";"]).unwrap());
        rng.shuffle(&mut lines);
        rng.shuffle(&mut columns);
        let text = Vec::from_iter(lines.iter().map(|cells| columns.map(|at| cells[at]).join(delimiter))).join("\n");
        match rows(text.as_bytes()) {
            Ok(_) => {
                let mut found = pairs(text.as_bytes());
                found.sort();
                assert_eq!(found, expected, "{text}");
                accepted += 1;
            }
            Err(flaw) => {
                let has_note = |start| lines.iter().any(|it| it[2].starts_with(start));
                let is_true = flaw.contains("quote") && has_note("\"") || flaw.contains("comment") && has_note("# ");
                assert!(is_true && flaw.starts_with(", line"), "{flaw}: {text}");
            }
        }
    }
    assert!(accepted > 400, "{accepted}");
}

#[test]
fn a_lost_quote_loses_no_row() {
    let lines = [["sample", "table", "note"], ["a", "tables/a", "x"], ["b", "tables/b", ""], ["c", "tables/c", "x"]];
    for (columns, first) in [([0, 1, 2], 0), ([1, 0, 2], 0), ([2, 0, 1], 0), ([0, 2, 1], 0), ([0, 1, 2], 1)] {
        let line = |cells: &[&str; 3]| format!("\"{}\"\n", columns.map(|at| cells[at]).join("\",\""));
        let sound = String::from_iter(lines[first..].iter().map(line));
        for text in sound.match_indices('"').map(|(at, _)| format!("{}{}", &sound[..at], &sound[at + 1..])) {
            assert!(rows(text.as_bytes()).ok().is_none_or(|rows| rows.len() >= 3), "{text}");
        }
    }
    assert!(rows(b"plot,id,table,note\n1,a,tables/a,\"\n\",b,tables/b,").unwrap_err().contains("line 2: a quote"));
}

#[test]
fn ditto_marks_hide_no_row_though_its_table_is_missing() {
    for text in [
        "sample,table,note\na,tables/a,\"\nb,gone,\"",
        "sample;note;table\na;\";lost\nb;\";gone",
        "note\tsample\ttable\n\"\ta\tgone\n\"\tb\ttables/b",
        "sample,table,note\na,tables/a,\"old seed\nb,gone,\"",
        "sample,table,note\na,tables/a,\" \nb,gone,5\"",
    ] {
        assert!(rows(text.as_bytes()).unwrap_err().contains("line 2: a quote"), "{text}");
    }
    for note in ["\nsown late, twice\n", "tall,\nlate, awned, red", "a, b, c\nresown\n"] {
        assert_eq!(pairs(format!("sample,table,note\na,tables/a,\"{note}\"").as_bytes()).len(), 1);
    }
}

#[test]
fn a_column_is_taken_only_if_no_other_fits_as_well() {
    for text in ["id,sample,table\n1,a,b", "sample,reads_dir,table\na,x,b", "Sample ID,line,out dir\na,x,b"] {
        assert_eq!(pairs(text.as_bytes()), [["a", "b"]], "{text}");
    }
    assert!(rows(b"id,genotype,table\n1,a,b").unwrap_err().contains("line 1: the columns `id` and `genotype`"));
    assert!(rows(b"sample,reads_dir,path\na,x,b").unwrap_err().contains("the columns `reads_dir` and `path`"));
}

#[test]
fn numbers_of_rows_without_a_heading_are_not_taken_for_names() {
    for text in ["sample,table\n1,tables/a,tables/a", "sample,table,note\n1,tables/a,tables/a,"] {
        assert!(rows(text.as_bytes()).unwrap_err().contains("line 2: there are more cells"), "{text}");
    }
    assert_eq!(pairs(b"sample,table\na,tables/a,a note"), [["a", "tables/a"]]);
}

#[test]
fn a_row_is_left_out_by_making_it_a_comment() {
    for text in ["# c,tables/c\na,tables/a", "# sample,table\na,tables/a", "table,id\n# tables/c,c\ntables/a,a"] {
        assert_eq!(pairs(text.as_bytes()), [["a", "tables/a"]], "{text}");
    }
}

#[test]
fn any_bytes_give_rows_or_a_reason() {
    let (mut rng, mut accepted) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..20_000 {
        let bytes =
            Vec::from_iter((0..rng.usize(..12)).map(|_| *rng.choice(b"aab\t\t,;\"\r\n #\xff\xfe\x01").unwrap()));
        for Entry { name, folder, .. } in rows(&bytes).unwrap_or_default() {
            assert!(!name.is_empty() && !folder.is_empty() && !name.contains(char::is_control), "{bytes:?}");
            accepted += 1;
        }
    }
    assert!(accepted > 100, "{accepted}");
}

#[test]
fn a_flaw_is_named_with_its_line_and_no_sample_is_taken_for_a_header() {
    assert!(rows(b"a\tb\r\n\r\nc d\r\n").unwrap_err().starts_with(", line 3: a name or a folder is missing"));
    assert!(rows(b"B\xe1nk\xfati\tb").unwrap_err().contains("UTF-8"));
    assert!(rows(b"sample\ttable\n").unwrap_err().contains("lists no samples"));
    assert_eq!([&b"sample1\tgone"[..], b"sample\ttables/gone"].map(|it| pairs(it).len()), [1, 1]);
}
