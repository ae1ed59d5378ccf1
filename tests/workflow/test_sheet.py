"""However a spreadsheet saves a sheet, it gives the same samples, or a message that names the cause."""

import csv
import io
import os
import random
import subprocess
import sys
import tempfile
import unittest
from contextlib import suppress
from itertools import permutations

from sheet import Sample, SheetError, read_sheet

HEADER = "sample,fastq_1,fastq_2\n"


def read(content):
    with tempfile.NamedTemporaryFile() as file:
        file.write(content if isinstance(content, bytes) else content.encode())
        file.flush()
        return read_sheet(file.name)


def draw(rng):
    """Gives some samples, and one way of saving them."""
    samples, rows = {}, []
    for lane in range(rng.randint(1, 8)):
        name = rng.choice(["007", "1e5", "NA", "TA-1662.b", "Apr_2"])
        sample, first = samples.setdefault(name, Sample()), f"my reads/it's;{lane}_R1.fq.gz"
        note = rng.choice(["", 'a "good" one, from Zürich\nor so; yes', "#N/A", "#12", "sown late\nagain, 12/5/2026"])
        row = {"sample": name, "fastq_1": first, "note": note}
        if rng.random() < 0.8:
            row["fastq_2"] = f"{lane}_R2.fq.gz"
            sample.pairs.append((first, row["fastq_2"]))
        else:
            sample.singles.append(first)
        rows += [row] + [{}] * rng.randint(0, 1)
    columns, text = rng.sample(["sample", "fastq_1", "fastq_2", "note"], 4), io.StringIO()
    quoting, ending = rng.choice([csv.QUOTE_ALL, csv.QUOTE_MINIMAL]), rng.choice(["\n", "\r\n"])
    writer = csv.writer(text, delimiter=rng.choice(",;\t"), lineterminator=ending, quoting=quoting)
    writer.writerows([["The panel of 2027"], []][: rng.randint(0, 2)])
    writer.writerow(rng.choice([str.upper, str.title, str])(it) for it in columns)
    writer.writerows([row.get(it, "") + rng.choice(["", " "]) for it in columns] for row in rows)
    return samples, text.getvalue().encode(rng.choice(["utf-8", "utf-8-sig", "utf-16", "cp1252"]))


class Sheets(unittest.TestCase):
    def test_long_reads_are_counted_only_if_a_sample_has_no_others(self):
        samples = read("sample,fastq_1,fastq_2,long_reads\na,,,a.bam\nb,b.fq,,b.bam\n")
        counted = [(it.arguments(with_long_reads=False), it.files(with_long_reads=False)) for it in samples.values()]
        self.assertEqual(counted, [(["a.bam"], ["a.bam"]), (["b.fq"], ["b.fq"])])

    def test_every_way_of_saving_gives_the_same_samples(self):
        for seed in range(300):
            samples, content = draw(random.Random(seed))
            self.assertEqual(list(read(content).items()), list(samples.items()), content)

    def test_ditto_marks_hide_no_row_though_its_reads_are_missing(self):
        for rows in ('a,a.fq,,"\nb,gone,,"', 'a,a.fq,,"old seed\nb,gone,,"', 'a,a.fq,," \nb,gone,,5"'):
            self.assertRaisesRegex(SheetError, "line 2: a quote", read, f"sample,fastq_1,fastq_2,note\n{rows}")
        for note in ("\nsown late, twice\n", "tall,\nlate, awned, red", "a, b, c, d\nresown\n"):
            self.assertEqual(list(read(f'sample,fastq_1,fastq_2,note\na,a.fq,,"{note}"')), ["a"])

    def test_no_other_encoding_is_guessed_for_ascii(self):
        samples = read(HEADER + "".join(f"{it},~/{it}_1.fq.gz,~/{it}_2.fq.gz\n" for it in range(1, 6)))
        self.assertEqual(samples["1"].pairs[0][0], os.path.expanduser("~/1_1.fq.gz"))

    def test_a_damaged_sheet_gives_samples_or_a_message(self):
        for seed in range(300):
            rng = random.Random(seed)
            content = bytearray(draw(rng)[1])
            for _ in range(3):
                content[rng.randrange(len(content))] = rng.choice(b'\0",;\n\r\xff~')
            try:
                self.assertTrue(all(it.files(True) for it in read(bytes(content)).values()))
            except SheetError as error:
                self.assertRegex(str(error), "line [0-9]|no header|no sample|not text")

    def test_a_sheet_that_was_typed_or_sorted_loses_no_row(self):
        accepted = 0
        for seed in range(1000):
            rng = random.Random(seed)
            columns, separator = rng.sample(["sample", "fastq_1", "fastq_2", "note"], 4), rng.choice(",;\t")
            rows = [dict(zip(columns, columns, strict=True))]
            for name in "abcd":
                note = rng.choice(["", "x", "x", "#N/A", "#12", "# 12", '"', '"old seed', '5" tall', '"tall" type'])
                rows.append({"sample": name, "fastq_1": f"{name}_1.fq", "fastq_2": "", "note": note})
            rng.shuffle(rows)
            text = "".join(separator.join(row[it] for it in columns) + "\n" for row in rows)
            try:
                self.assertEqual(sorted(read(text)), list("abcd"), text)
                accepted += 1
            except SheetError as error:
                self.assertRegex(text, r'(?m)(^|[,;\t])"|^# ')
                self.assertRegex(str(error), "line [0-9].*(quote|comment)|no header", text)
        self.assertGreater(accepted, 200)

    def test_a_lost_quote_loses_no_row(self):
        for columns in permutations(range(4)):
            rows = [["sample", "fastq_1", "fastq_2", "note"], *([it, f"{it}.fq", "", "tall"] for it in "abc")]
            text = "".join(",".join(f'"{row[at]}"' for at in columns) + "\n" for row in rows)
            for at in (at for at, letter in enumerate(text) if letter == '"'):
                with suppress(SheetError):
                    self.assertEqual(len(read(text[:at] + text[at + 1 :])), 3, (text, at))

    def test_titles_comments_and_a_repeated_header_are_no_samples(self):
        text = f"Panel A/B\n\nb,b.fq,\n# made by hand, in May\n{HEADER}# c,c.fq,\n{HEADER.upper()}a,a.fq,\n"
        self.assertEqual(list(read(text)), ["b", "a"])

    def test_long_reads_are_only_for_the_assembly(self):
        sample = read("sample,fastq_1,fastq_2,long_reads\na,b1,b2\na,,,hifi\na,a1,a2\na,-x.bam\n")["a"]
        short = ["-1", "a1", "-2", "a2", "-1", "b1", "-2", "b2", "./-x.bam"]
        self.assertEqual((sample.arguments(False), sample.arguments(True)), (short, [*short, "--long-reads", "hifi"]))

    def test_what_r_writes_for_an_empty_cell_is_no_file(self):
        self.assertEqual(read("sample,fastq_1,fastq_2,long_reads\nNA,a.bam,NA,NA\n"), {"NA": Sample(singles=["a.bam"])})

    def test_reads_in_a_further_column_are_refused_unless_that_is_of_notes(self):
        with tempfile.NamedTemporaryFile(suffix=".fq.gz") as reads, tempfile.NamedTemporaryFile(suffix=".fa") as contigs:
            for heading in ("fastq_3", "HiFi", "ont_reads", "unpaired", "V4", "hifi_unmapped", "unaligned"):
                with self.assertRaisesRegex(SheetError, "would not be read"):
                    read(f"sample,fastq_1,fastq_2,{heading}\na,1,2,{reads.name}\n")
            for heading, cell in [("raw_reads", reads.name), ("hifi_assembly", contigs.name), ("fastq_ftp", "host/a.fq.gz")]:
                self.assertEqual(read(f"sample,fastq_1,fastq_2,{heading}\na,1,2,{cell}\n"), read(HEADER + "a,1,2\n"))

    def test_a_note_may_have_letters_that_the_locale_lacks(self):
        with tempfile.NamedTemporaryFile() as file:
            file.write("sample,fastq_1,fastq_2,origin\na,1.fq,2.fq,Krak\u00f3w\n".encode())
            file.flush()
            program = f"import sheet; print(*sheet.read_sheet({file.name!r}))"
            ascii_locale = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0", "PYTHONPATH": os.pathsep.join(sys.path)}
            names = subprocess.check_output([sys.executable, "-B", "-c", program], env=os.environ | ascii_locale)
            self.assertEqual(names, b"a\n")

    def test_mistakes_are_named(self):
        for content, words in [
            ("", "no header"),
            ("a,1,2\n", "no header"),
            ("sample,fastq_1,fastq2\na,1,2\n", "line 1: no column is named fastq_2"),
            ("sample,fastq_1,fastq_1,fastq_2\n", "two columns named fastq_1"),
            (HEADER + ",,\n", "no sample"),
            (HEADER + "a,1,2\n,3,4\n", "line 3: '' cannot name"),
            (HEADER + "../a,1,2\n", "cannot name"),
            (HEADER + "a,1,2\nA,3,4\n", "only in case"),
            (HEADER + "a,1,2\nb,./2,3\n", "line 3: ./2 is in line 2"),
            (HEADER + "a,,2\n", "no file under fastq_1"),
            (HEADER + 'a,"1,3",2\n', "has a comma"),
            (HEADER + "a,1,2,3\n", "more cells"),
            ("sample,fastq_1,fastq_2,,\na,1,2,3.fq,4.fq\n", "3.fq would not be read"),
            (HEADER + 'a,1,"2\nb,3,4\n', "not closed"),
            (HEADER + "#N/A,1,2\n", "line 2: '#N/A' cannot name"),
            ("a,1,2\n" + HEADER + "b,3,4\n", "line 1: .* a title or a sample"),
            ("plot," + HEADER + "# 12,a,1.fq,2.fq\n", "line 2: .* a comment or a sample"),
            (b"PK\3\4" + random.Random(1).randbytes(5000), "save the sheet as CSV"),
        ]:
            with self.subTest(content), self.assertRaisesRegex(SheetError, words):
                read(content)
