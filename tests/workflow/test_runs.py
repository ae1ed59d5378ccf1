"""What a run of the workflow does after each thing that may have happened to a panel."""

import json
import os
import sys
import unittest

from sandbox import SNAKEFILE, SNAKEMAKE, Sandbox

# Python runs this as it starts. It shows a job other inodes, as its host's own mount of FUSE would.
OTHER_INODES = """
import os, sys
def stat(*args, real=os.stat, **more):
    fields, named = real(*args, **more).__reduce__()[1]
    return os.stat_result((fields[0], fields[1] + 1, *fields[2:]), named)
if sys.orig_argv[1].endswith("job.py"):
    os.stat = stat
"""


class Runs(unittest.TestCase):
    def panel(self, *names):
        self.box = Sandbox()
        self.addCleanup(self.box.folder.cleanup)
        for seed, name in enumerate(names):
            self.box.simulate(name, seed)
        self.box.write_sheet(names)
        return self.box

    def expect(self, words, code, jobs=None):
        found = self.box.run(words)
        self.assertEqual(found, (code, found[1] if jobs is None else sorted(jobs.split())), self.box.output)

    def test_an_assembly_is_done_again_if_a_file_of_its_options_is_replaced(self):
        box, words = self.panel("a"), "'assemble=--relative relative.fa' -- assemblies"
        replace = "printf '>chr\\nACGT{}\\n' > new.fa; mv new.fa relative.fa".format
        box.shell(replace("A"))
        self.expect(words, 0, "assemblies/a")
        self.expect(words, 0, "")
        box.shell(replace("C"))
        self.expect(words, 0, "assemblies/a")

        # An earlier version has only the stamps of the sheet's files.
        receipt = json.loads(box.read("assemblies/a/thresh-assembly.json"))
        origin = json.loads(receipt["request"]["run_id"])
        origin[2].pop()
        receipt["request"]["run_id"] = json.dumps(origin)
        (box.root / "assemblies/a/thresh-assembly.json").write_text(json.dumps(receipt))
        self.expect(words, 0, "")
        box.shell(replace("G"))
        self.expect(words, 0, "assemblies/a")

    def test_a_secret_in_a_setting_is_refused_without_being_repeated(self):
        box = self.panel("a")
        self.expect("'assemble=--relative s3://id:hush@bucket/a.fa' -- assemblies", 1, "")
        self.assertTrue("a URL in assemble" in box.output and "hush" not in box.output, box.output)

    def test_a_sample_whose_assembly_is_refused_is_in_no_matrix_and_fails_every_goal(self):
        box = self.panel("a", "b")
        box.shell("echo 'no reads' > reads/long.fq; echo b,,,reads/long.fq >> samples.csv")
        self.expect("accept= count= -- report/verdicts.tsv", 1)
        self.assertRegex(box.read("report/verdicts.tsv"), "\nb\tfailed")
        for goal in ("matrix", "tables"):
            self.assertEqual(box.columns(), ["a"])
            self.expect(f"-- {goal}", 1, "assemblies/b")
        box.write_sheet("ab")
        self.expect("-- report/verdicts.tsv", 0, "assemblies/b matrix")
        self.assertEqual(box.columns(), ["a", "b"])
        self.assertNotIn("failed", box.read("report/verdicts.tsv"))

    def test_a_matrix_is_withdrawn_when_one_of_its_samples_is_refused_later(self):
        box = self.panel("a", "b")
        box.shell("echo 'no reads' > reads/long.fq; echo b,,,reads/long.fq >> samples.csv")
        self.expect("-- matrix", 0)
        self.expect("-- assemblies", 1)
        self.assertEqual([it.name for it in box.root.glob("matrix/kmers.table*")], ["kmers.table.withdrawn"])
        self.assertIn("the matrix had this sample", box.output)
        self.expect("-- matrix", 1, "assemblies/b matrix")
        self.assertEqual([it.name for it in box.root.glob("matrix/kmers.table*")], ["kmers.table"])
        self.assertEqual(box.columns(), ["a"])

    @unittest.expectedFailure
    def test_reads_that_are_replaced_and_archived_between_two_runs_lose_their_table(self):
        """See journal/bugs/workflow-keeps-a-result-that-it-should-withdraw.md."""
        box = self.panel("a")
        box.run("-- tables")
        box.simulate("a", 9)
        box.shell("mv reads/* archive")
        self.expect("-- tables", 1)

    def test_the_hosts_of_the_jobs_may_number_the_files_otherwise(self):
        box = self.panel("a", "b")
        (box.root / "bin/sitecustomize.py").write_text(OTHER_INODES)
        box.environment["PYTHONPATH"] = str(box.root / "bin")
        self.expect("-- matrix", 0, "tables/a tables/b matrix")
        self.expect("-- matrix", 0, "")
        box.shell("cp -p reads/a_1.fq copy; mv copy reads/a_1.fq")
        self.expect("-- matrix", 0, "tables/a")
        self.assertEqual(box.columns(), ["a", "b"])

    def test_a_job_that_a_dead_run_has_left_queued_replaces_nothing_of_a_later_run(self):
        box = self.panel("a", "b", "c")
        box.write_sheet("ab")
        job = self.die_before("matrix", "-- matrix")
        box.write_sheet("ac")
        self.expect("-- matrix", 0, "tables/c matrix")
        box.shell(f"{job} merge - 1 1000 late.log 2> late.txt || true")
        self.assertEqual(box.columns(), ["a", "c"])
        self.assertIn("a later run", box.read("late.txt"))

    def test_a_result_is_not_used_once_its_own_reads_have_been_refused(self):
        box = self.panel("a")
        self.expect("-- tables", 0)
        for words in ("--forcerun count -- tables", "-- tables"):
            box.hook("tables-a.before", "exit 1")
            self.expect(words, 1, "tables/a")
        self.expect("-- tables", 0, "tables/a")
        self.expect("-- tables", 0, "")

    def test_what_release_4d8eec97_has_refused_is_tried_again_before_it_is_merged(self):
        box = self.panel("a", "b")
        box.shell("mkdir -p assemblies/{a,b}; cd assemblies; echo succeeded at 9 > a/outcome.txt; echo error > b/outcome.txt")
        box.hook("assemblies-b.before", "exit 1")
        self.expect("-- matrix", 1, "assemblies/b tables/a tables/b matrix")
        self.assertEqual(box.columns(), ["a"])
        self.expect("-- matrix", 0, "assemblies/b matrix")
        self.expect("genome_size=5k -- matrix", 0, "")

    def test_a_finished_run_of_release_4d8eec97_has_left_its_refusals_only_in_the_logs(self):
        box = self.panel("a", "b")
        box.shell("mkdir -p assemblies/{a,b} {logs,stamps}/assemble; echo {} | tee stamps/assemble/{a,b}.json > /dev/null")
        box.shell("cd logs/assemble; echo 'error: the mates are cut' > b.log; yes 'error: the disk is full' | head -3 > a.log")
        box.hook("assemblies-b.before", "exit 143")
        self.expect("-- matrix", 1, "assemblies/b tables/a tables/b")
        box.hook("assemblies-b.before", "echo error: again >&2; exit 1")
        self.expect("-- matrix", 1, "assemblies/b matrix")
        self.assertEqual(box.columns(), ["a"])
        self.expect("-- matrix", 0, "assemblies/b matrix")
        self.expect("genome_size=5k -- matrix", 0, "")

    def die_before(self, job, words):
        """Ends a run at this job, and keeps its folder as a killed one would. Gives the command that starts a job of it."""
        self.box.hook(f"{job}.before", "cp -r .snakemake/thresh/*/ .snakemake/dead; ls -d .snakemake/thresh/*/ > run; exit 143")
        self.expect(words, 1)
        self.box.shell("mv .snakemake/dead $(cat run)")
        return f"{sys.executable} {SNAKEFILE.with_name('job.py')} $(sed 's,/$,,' run)"

    def test_a_job_of_a_dead_run_is_not_refused_for_its_old_settings(self):
        box = self.panel("a")
        box.shell("touch file")
        job = self.die_before("tables-a", "scratch=file -- matrix")
        self.expect("-- matrix", 0, "tables/a matrix")
        box.shell(f"mkdir -p $(cat run)/count; {job} count a 1 1000 late.log || true; test -e matrix/kmers.table")
        self.expect("-- matrix", 0, "")

    def test_a_merge_of_a_dead_run_drops_no_sample_whose_reads_have_changed_since(self):
        box = self.panel("a", "b")
        job = self.die_before("matrix", "-- matrix")
        self.expect("-- matrix", 0, "matrix")
        box.simulate("b", 9)
        box.shell(f"{job} merge - 1 1000 late.log 2> late.txt || true")
        self.assertEqual(box.columns(), ["a", "b"])

    def test_a_run_goes_on_beside_a_later_one_that_has_other_samples(self):
        box = self.panel("a", "b")
        box.write_sheet("a")
        job = self.die_before("tables-a", "-- tables")
        box.write_sheet("b")
        self.expect("-- tables", 0, "tables/b")
        box.shell(f"mkdir -p $(cat run)/count; {job} count a 1 1000 late.log; test -e tables/a/kmers.kmc_suf")

    def test_a_refused_sample_is_tried_again_though_another_job_was_killed(self):
        box = self.panel("a", "b")
        box.hook("tables-a.before", "exit 143")
        box.hook("tables-b.before", "exit 1")
        self.expect("-- matrix", 1, "tables/a tables/b")
        self.expect("-- matrix", 0, "tables/a tables/b matrix")

    def test_long_reads_that_are_replaced_during_a_job_are_assembled_again(self):
        box = self.panel("a")
        box.shell(
            "for seed in 0 1; do thresh simulate --profile haploid --genome-size 5k --long-reads hifi --seed $seed -o $seed"
            " 2> /dev/null; done; echo a,,,1/long.fq >> samples.csv"
        )
        box.hook("assemblies-a.after", f"mv 0/long.fq 1; {SNAKEMAKE} --dry-run -- assemblies")
        self.expect("-- assemblies", 1, "assemblies/a")
        self.expect("-- assemblies", 0, "assemblies/a")

    def test_a_job_that_outlives_snakemake_counts_only_for_the_reads_that_it_began_with(self):
        box = self.panel("a")
        box.simulate("new", 9)
        box.hook("tables-a.before", 'kill -9 "$(cat snakemake.pid)"')
        replacement = "for it in 1 2; do mv reads/{new,a}_$it.fq; done"
        refused_run = f"{SNAKEMAKE} --unlock; echo exit 1 > hooks/tables-a.before; {SNAKEMAKE} -- tables"
        box.hook("tables-a.after", f"{replacement}; {refused_run}; true")
        self.expect("-- tables", -9, "tables/a tables/a")
        self.expect("-- tables", 0, "tables/a")

    def test_an_archived_sample_stays_finished(self):
        box = self.panel("a")
        self.expect("-- matrix", 0)
        box.shell("mv reads/* archive; sed -i s,reads/,tape/,g samples.csv")
        self.expect("--dry-run -- matrix", 0, "")
        box.write_sheet("a")
        self.expect("-- assemblies", 1)
        self.expect("-- matrix", 0, "")
        self.expect("count='-k 21' -- matrix", 1, "")
        self.assertIn("was made with other options", box.output)

    def test_an_archived_sample_stays_finished_if_one_of_its_files_is_fetched_back(self):
        box = self.panel("a")
        self.expect("-- tables", 0)
        box.shell("mv reads/* archive; cp -p archive/a_1.fq reads")
        self.expect("-- tables", 0, "")
        box.shell("touch reads/a_1.fq")
        self.expect("-- tables", 1)
        box.shell("rm reads/a_1.fq")
        self.expect("-- tables", 0, "")

    def test_an_archived_sample_needs_neither_its_reference_nor_its_spectrum(self):
        box = self.panel("a")
        box.shell("samtools import -1 reads/a_1.fq -2 reads/a_2.fq -o reads/b.cram; echo b,reads/b.cram >> samples.csv")
        box.shell("printf '>c\\nACGT\\n' > genome.fa")
        self.expect("cram_reference=genome.fa -- matrix", 0)
        box.shell("mv reads/* genome.fa archive")
        self.expect("cram_reference=archive/genome.fa -- matrix", 0, "")
        box.shell("rm tables/b/spectrum.tsv")
        self.expect("-- matrix", 0, "")

    def test_two_panels_with_one_scratch_folder_share_no_state(self):
        states = []
        for _ in range(2):
            self.panel("a").hook("tables-a.before", 'grep -o -- "--state-dir [^ ]*" <<< "${arguments[*]}" > state; exit 1')
            self.expect("scratch=/scratch -- tables", 1)
            states.append(self.box.read("state"))
        self.assertNotEqual(*states)

    def test_archived_long_reads_leave_the_table_in_the_matrix(self):
        self.panel("a").shell("echo a,,,tape/long.fq >> samples.csv")
        self.expect("-- assemblies", 1)
        self.expect("-- matrix", 0, "tables/a matrix")

    def test_a_broken_link_stands_for_archived_reads_only_if_the_job_has_read_through_it(self):
        box = self.panel("a")
        box.shell("mv reads delivered; mkdir reads; ln -sr delivered/* reads")
        self.expect("-- tables", 0)
        box.shell("mv delivered archive")
        self.expect("-- tables", 0, "")
        box.shell("ln -sf again/a_1.fq again/a_2.fq reads")
        self.expect("-- tables", 1)

    def test_reads_that_a_run_has_seen_replaced_never_pass_for_archived(self):
        box = self.panel("a")
        self.expect("-- tables", 0)
        box.hook("assemblies-a.before", 'thresh "${arguments[@]}" --keep-state; rm assemblies/a/*.*; exit 143')
        self.expect("-- assemblies", 1)
        box.simulate("a", 9)
        box.hook("tables-a.before", "exit 143")
        self.expect("-- tables", 1, "tables/a")
        box.shell("mv reads/* archive")
        self.expect("-- assemblies", 1)
        self.expect("-- tables", 1)

    def test_a_result_that_is_gone_or_changed_is_not_done(self):
        box = self.panel("a", "b")
        self.expect("-- matrix assemblies", 0)
        box.shell("rm -r .snakemake assemblies/a/contigs.fa")
        box.write_sheet("a")
        self.expect("-- matrix assemblies", 0, "assemblies/a matrix")
        self.expect("--forcerun assemble -- assemblies", 0, "assemblies/a")
        box.shell("gzip assemblies/a/scaffolds.fa; touch tables/a/kmers.*; rm matrix/kmers.table")
        self.expect("-- matrix assemblies", 0, "matrix")
        box.shell("sed -i 2s/A/C/ assemblies/a/contigs.fa")
        self.expect("-- assemblies", 1)

    def test_the_compressed_contigs_of_earlier_reads_are_not_those_of_the_present_ones(self):
        box = self.panel("a")
        self.expect("-- assemblies", 0)
        box.shell("gzip assemblies/a/contigs.fa")
        box.simulate("a", 9)
        self.expect("-- assemblies", 0, "assemblies/a")
        box.shell("rm assemblies/a/contigs.fa")
        self.expect("-- assemblies", 0, "assemblies/a")
        box.shell("cd assemblies/a; (head -1 contigs.fa | gzip; sed 1d contigs.fa | gzip) > contigs.fa.gz; rm contigs.fa")
        self.expect("-- assemblies", 0, "")

    def test_a_refusal_to_replace_a_cut_assembly_is_no_success(self):
        box = self.panel("a")
        self.expect("-- assemblies", 0)
        box.shell("truncate --size 100 assemblies/a/contigs.fa")
        self.expect("--forcerun assemble -- assemblies", 1)

    def test_a_sheet_that_changes_during_a_run_fails_it(self):
        self.panel("a", "b").hook("matrix.after", "sed -i /^b/d samples.csv")
        self.expect("-- matrix", 1)
        self.expect("-- matrix", 0, "matrix")

    def test_a_table_that_gets_another_threshold_is_merged_again(self):
        box = self.panel("a")
        # As an earlier build may have chosen it.
        (box.root / "raise.py").write_text(
            "import json, pathlib, zlib\n"
            "run, receipt = (pathlib.Path('tables/a', it) for it in ('run.json', 'thresh-assembly.json'))\n"
            "run.write_text(json.dumps(json.loads(run.read_text()) | {'auto_min_count': 20, 'thresholds_checksum': None}))\n"
            "fields, new = json.loads(receipt.read_text()), {'bytes': run.stat().st_size, 'crc32': zlib.crc32(run.read_bytes())}\n"
            "next(it for it in fields['files'] if it['name'] == run.name).update(new)\n"
            "receipt.write_text(json.dumps(fields))\n"
        )
        box.hook("tables-a.after", "python3 raise.py")
        self.expect("-- matrix", 0)
        box.shell("rm -r tables/a")
        self.expect("-- matrix", 0, "tables/a matrix")

    def test_long_names_give_different_contigs(self):
        names = [f"Triticum_aestivum_Watkins_WATDE000{it}" for it in (1, 2)]
        box = self.panel(*names)
        self.expect("-- assemblies", 0)
        self.assertNotEqual(*(box.read(f"assemblies/{it}/contigs.fa").split()[0] for it in names))

    def test_no_file_is_written_through_a_link(self):
        box = self.panel("a")
        links = "tables/a/.made-of tables/a/refused.txt stamps/count/a.new logs/count/a.log plans/a.json tables.tsv"
        box.shell(f"echo mine > private; for it in {links}; do mkdir -p $(dirname $it); ln -s $PWD/private $it; done")
        box.hook("tables-a.before", "exit 1")
        self.expect("-- tables", 1)
        self.expect("-- matrix", 0)
        self.assertEqual([box.read("private"), box.read("tables.tsv")], ["mine\n"] * 2)

    @unittest.skipUnless(os.geteuid() == 0, "acting as another user takes root")
    def test_another_users_link_in_the_place_of_a_folder_is_refused(self):
        box = self.panel("a")
        box.shell("mkdir home; echo mine > home/a.json; ln -s home plans; chown -h 61002 plans")
        self.expect("-- tables", 1, "")
        self.assertEqual(box.read("home/a.json"), "mine\n")

    @unittest.skipUnless(os.geteuid() == 0, "acting as another user takes root")
    def test_another_users_sheet_names_only_what_they_could_read(self):
        box = self.panel("a")
        box.shell("chown 61002:61000 samples.csv; chmod -R a+rX .")
        for closed in ("reads", "reads/a_2.fq"):
            box.shell(f"chmod o= {closed}")
            self.expect("-- tables", 1, "")
            self.assertIn("who cannot read", box.output)
            box.shell(f"chmod o+rX {closed}")
        self.expect("-- tables", 0, "tables/a")
        box.shell("mv reads/* archive")
        self.expect("-- tables", 0, "")

    def test_what_release_4d8eec97_has_finished_is_not_done_again(self):
        box = self.panel("a", "b")
        box.shell("mkdir -p stamps/{count,assemble}; printf 'a\ttables/a\nb\ttables/b\n' > tables.tsv")
        commands = []
        for name in "ab":
            found = {it: (box.root / it).stat() for it in (f"reads/{name}_1.fq", f"reads/{name}_2.fq")}
            stamps = json.dumps({file: [it.st_size, it.st_mtime_ns, it.st_ino] for file, it in found.items()})
            for rule, words in [
                ("count", "-o tables/{0} -k 21"),
                ("assemble", "--job-name {0} --prefix {0}_ctg -o assemblies/{0}"),
            ]:
                (box.root / f"stamps/{rule}/{name}.json").write_text(stamps)
                words = (words + " -1 {1} -2 {2} --state-dir scratch/thresh-{3}-{0}").format(name, *found, rule)
                commands.append((f"{rule} {words}", f"stamps/{rule}/{name}.json"))
        for command, first_input in [*commands, ("matrix --samples tables.tsv -o matrix", "tables.tsv")]:
            out = command.partition(" -o ")[2].split()[0]
            box.shell(
                f"thresh {command} -t 1 --log error; (echo {command}; sha256sum {first_input} {out}/run.json) > {out}/.made-of"
            )
        box.shell("mv reads/a_* archive")
        self.expect("count='-k 21' -- matrix assemblies", 0, "")
        box.simulate("b", 9)
        self.expect("count='-k 21' -- matrix assemblies", 0, "assemblies/b tables/b matrix")
