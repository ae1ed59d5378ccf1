#!/bin/bash
# On a mount that gives every file the mode 777, a colleague edits the contigs and their receipt, and `check` passes them.
# A preloaded library shows those modes. CONTROL=1: the receipt stays as it is.
. "$(dirname "$0")/lib.sh"
cc -shared -fPIC -o modes.so -x c - -ldl <<'END' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = ((typeof(statx) *)dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, found);
    if (result == 0) found->stx_mode |= 0777;
    return result;
}
END
check() { owner env LD_PRELOAD="$work/modes.so" ./thresh check -o project/a s/L1_R1.fq; }
owner ./thresh assemble -t 1 -m 1G -o project/a s/L1_R1.fq && chmod -R 777 project/a && check || exit 2
colleague /usr/bin/python3 - <<'END' || exit 2
import json, os, pathlib, zlib
contigs, path = b">theirs\nACGT\n", pathlib.Path("project/a/thresh-assembly.json")
path.with_name("contigs.fa").write_bytes(contigs)
receipt = json.loads(path.read_text())
next(it for it in receipt["files"] if it["name"] == "contigs.fa").update(bytes=len(contigs), crc32=zlib.crc32(contigs))
if os.environ.get("CONTROL") != "1":
    path.write_text(json.dumps(receipt))
END
check || { echo "check refuses the colleague's contigs"; exit 0; }
echo "check passes the colleague's contigs"
exit 1
