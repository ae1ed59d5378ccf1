//! A neighbour's list names only what they could read, and no private file that they have renamed is repeated in a message.

use super::*;

const COUNT: &str = "count -t 1 -k 21 --force";

#[test]
fn a_neighbours_list_or_sheet_names_only_what_they_could_read() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "closed", USER, 0o700);
        for (name, owner, mode) in [
            ("private.fq", USER, 0o600),
            ("closed/mine.fq", USER, 0o644),
            ("shared.fq", USER, 0o640),
            ("closed/theirs.fq", NEIGHBOUR, 0o644),
        ] {
            write(sandbox, name, &sandbox.read("0.fq"), owner, mode);
        }
        ["open", "closed/table"].iter().for_each(|out| _ = sandbox.run(&format!("{COUNT} -o {out} 0.fq")));
        let (count, matrix) = (&*format!("{COUNT} -o a --list"), "matrix -t 1 --force -o b --samples");
        for (command, line, is_followed) in [
            (count, "private.fq", false),
            (count, "closed/mine.fq", false),
            (count, "shared.fq", true),
            (count, "closed/theirs.fq", true),
            (matrix, "a,closed/table", false),
            (matrix, "a,open", true),
        ] {
            let args = format!("{command} out/list");
            write(sandbox, "out/list", line, NEIGHBOUR, 0o644);
            if !is_followed {
                assert!(sandbox.fail(&args).contains("another user (uid 61002), who cannot read"), "{line}");
                give(&sandbox.path("out/list"), USER, 0o644);
            }
            sandbox.run(&args);
            fs::remove_file(sandbox.path("out/list")).unwrap();
        }
    });
}

#[test]
fn a_private_file_that_a_neighbour_has_renamed_is_not_repeated() {
    beside_a_neighbour(PROJECT, |sandbox| {
        sandbox.run(&format!("{COUNT} --state-dir out --keep-state -o table 0.fq"));
        write(sandbox, "out/yields", "Paragon,eleven tonnes\n", USER, 0o600);
        for name in ["out/secret", "out/yields"] {
            let private = sandbox.read(name);
            neighbour_renames(sandbox, name, "out/list");
            for args in [
                "count -t 1 -o a --list out/list",
                "count -t 1 -o a --peers @out/list --rank 0 --job-name a 0.fq",
                "count -t 1 -o a out/list",
                "matrix -t 1 -o a --samples out/list",
            ] {
                let complaint = sandbox.fail(args);
                assert!(private.trim().split(',').all(|it| !complaint.contains(it)), "{args}: {complaint}");
            }
        }
        // With the umask 077, every list is private.
        for (line, args) in [("0.fq", "count -t 1 -k 21 -o b --list"), ("a,table", "matrix -t 1 -o c --samples")] {
            write(sandbox, "out/list", line, USER, 0o600);
            sandbox.run(&format!("{args} out/list"));
        }
    });
}

#[test]
fn a_neighbours_named_pipe_is_their_list() {
    beside_a_neighbour(STICKY, |sandbox| {
        write(sandbox, "private.fq", &sandbox.read("0.fq"), USER, 0o600);
        let pipe = sandbox.path("out/list");
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        give(&pipe, NEIGHBOUR, 0o644);
        let writer = std::thread::spawn(move || acting_as(NEIGHBOUR, || fs::write(pipe, "private.fq").unwrap()));
        assert!(sandbox.fail(&format!("{COUNT} -o a --list out/list")).contains("who cannot read"));
        writer.join().unwrap();
    });
}
