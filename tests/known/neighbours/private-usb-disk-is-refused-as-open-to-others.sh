#!/bin/bash
# OUT is on a disk with fixed modes under /media/USER, which is root's and lets only that user in by an access list. The job is refused
# as open to others. A preloaded library fixes the modes. CONTROL=1: that folder is the user's own, with mode 700.
. "$(dirname "$0")/lib.sh"
cc -shared -fPIC -o calls.so "$THRESH_SRC/crates/thresh/tests/common/calls.c" -ldl || exit 2
install -d -o 61001 media/disk || exit 2
if [ "${CONTROL:-}" = 1 ]; then
    chown 61001 media && chmod 700 media
else
    python3 - <<'END'
import os, struct
entries = [(1, 7, -1), (2, 5, 61001), (4, 0, -1), (16, 5, -1), (32, 0, -1)]
os.setxattr("media", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries))
END
fi && ! colleague ls media/disk || exit 2
log=$(owner env LD_PRELOAD="$work/calls.so" FIXED_MODES=1 ./thresh assemble -t 1 -m 1G -o media/disk/out s/L1_R1.fq 2>&1) && { echo "the job has run"; exit 0; }
echo "$log"
[[ $log = *"other users could read"* ]] || exit 2
exit 1
