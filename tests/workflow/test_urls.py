"""A panel whose reads are at URLs, on a small server of ranges."""

import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from sandbox import Sandbox
from sheet import SheetError, read_sheet


class Ranges(BaseHTTPRequestHandler):
    def do_GET(self):
        path = self.server.root / self.path[1:]
        if self.server.refusal or not path.exists():
            return self.send_error(self.server.refusal or 404)
        content = path.read_bytes()
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        body = content[first : last + 1]
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(content)}")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", f'"{hash(content)}"')
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Urls(unittest.TestCase):
    def setUp(self):
        self.box = Sandbox()
        self.addCleanup(self.box.folder.cleanup)

    def expect(self, code, jobs):
        self.assertEqual(self.box.run("-- matrix"), (code, jobs.split()), self.box.output)

    def test_a_sample_is_done_again_only_if_its_object_has_changed(self):
        box, server = self.box, ThreadingHTTPServer(("127.0.0.1", 0), Ranges)
        server.root, server.refusal = box.root, None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        box.environment["NO_PROXY"] = "127.0.0.1"
        box.simulate("a", 1)
        box.write_sheet("a")
        box.shell(f"sed -i s@reads/@http://127.0.0.1:{server.server_port}/reads/@g samples.csv")
        self.expect(0, "matrix tables/a")
        self.expect(0, "")
        box.simulate("a", 3)
        box.hook("tables-a.after", "sed -i 2s/A/C/ reads/a_1.fq")
        self.assertEqual(box.run("-- tables"), (1, ["tables/a"]), box.output)
        box.simulate("a", 2)
        self.expect(0, "matrix tables/a")
        server.refusal = 503
        self.expect(1, "")
        self.assertIn("503", box.output)
        server.refusal = 403
        self.expect(0, "")
        server.refusal = None
        box.shell("rm reads/*")
        self.expect(0, "")
        self.assertEqual(box.columns(), ["a"])

    def test_a_url_with_a_secret_is_refused_without_being_repeated(self):
        for url in ("https://host/a.fq?signature=hush", "https://me:hush@host/a.fq"):
            for row in (f"a,{url},", f"a,a.fq,{url}"):
                (self.box.root / "samples.csv").write_text(f"sample,fastq_1,\n{row}\n")
                with self.assertRaises(SheetError) as caught:
                    read_sheet(str(self.box.root / "samples.csv"))
                self.assertNotIn("hush", str(caught.exception))

    def test_reads_at_a_url_in_a_further_column_are_refused(self):
        for url in ("https://host/b.fq.gz", "s3://bucket/b.bam", "https://host/b.fq?signature=hush"):
            (self.box.root / "samples.csv").write_text(f"sample,fastq_1,fastq_2,hifi\na,a.fq,,{url}\n")
            with self.assertRaisesRegex(SheetError, "would not be read") as caught:
                read_sheet(str(self.box.root / "samples.csv"))
            self.assertNotIn("hush", str(caught.exception))
