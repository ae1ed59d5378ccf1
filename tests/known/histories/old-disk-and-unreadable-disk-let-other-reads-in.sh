#!/bin/bash
# Nodes 1 and 2 acknowledge reads while node 0 is away. All are started again, node 1 with an earlier copy of its disk, and
# node 2 gets EIO from its files of batches until other reads have been offered.
. "$(dirname "$0")/lib.sh"
gcc -shared -fPIC -x c -o shim.so - <<'END' || finish 2 "no gcc"
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int hit(int fd, const char *name, const char *flag) {
  char link[40], path[1024] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  return readlink(link, path, 1023) > 0 && strstr(path, name) && !access(flag, F_OK);
}
ssize_t pread64(int fd, void *b, size_t n, off64_t o) { return hit(fd, "/batches-", "sick") ? errno = EIO, -1 : syscall(SYS_pread64, fd, b, n, o); }
END
OPTIONS=(-k 31 --min-count 2 --unitigs)
reads first 1 100k; reads other 2 100k; reference other "${OPTIONS[@]}" other.fq; peers 3
start() { node "$1" out "${OPTIONS[@]}" --state-dir "h$1/state" --batch-size 256K --stream s --pause-limit 20; }
start 0; start 1; start 2
await 20 has_team 3 || finish 2 "no team"
sleep 1; cp -a h1/state old; crash 0
await 20 has_team 2 || finish 2 "no second team"
"$THRESH" submit "${JOB[@]}" --stream s --no-close first.fq >acks 2>/dev/null || finish 2 "nothing was acknowledged"
crash 1 2

rm -r h1/state; mv old h1/state
touch sick
start 0; start 1; LD_PRELOAD=$WORK/shim.so start 2
submit() { "$THRESH" submit "${JOB[@]}" --stream s --timeout 12 "$@" other.fq >/dev/null 2>client.log || finish 0 "ok: $(tail -1 client.log)"; }
submit --no-close; rm -f sick; submit
codes=; for pid in "${PIDS[@]}"; do wait "$pid"; codes+=" $?"; done
is_of h0/out other || finish 2 "other reads were taken, but not assembled"
finish 1 "BUG: other reads replaced $(grep -c ^saved acks) acknowledged batches; exits$codes"
