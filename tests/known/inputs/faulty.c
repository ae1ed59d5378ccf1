/* Makes the reading of one file fail, as a failing disk or file server does. For LD_PRELOAD.

   BAD_FILE   the end of the file's path
   BAD_ERRNO  the error; 0 makes reads short instead, and -1 makes them slow
   BAD_FROM, BAD_TO  only reads that touch these bytes fail
   BAD_WHILE  they fail only while this file exists
   BAD_NTH    only the nth such read of each process fails
   BAD_LOOKS  if this is set, asking for its attributes fails too
   BAD_LOG    a byte is appended to this file for each failure */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long number(const char *name, long otherwise) {
    const char *text = getenv(name);
    return text ? atol(text) : otherwise;
}

static int fails(int fd, off_t offset, size_t *count) {
    static long seen;
    const char *end = getenv("BAD_FILE"), *flag = getenv("BAD_WHILE"), *log = getenv("BAD_LOG");
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = end ? readlink(link, path, sizeof path) : -1;
    if (length < 0 || (size_t)length < strlen(end) || memcmp(path + length - strlen(end), end, strlen(end))) return 0;
    if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
    if (offset + (long)*count <= number("BAD_FROM", 0) || offset >= number("BAD_TO", LONG_MAX)) return 0;
    if (flag && access(flag, F_OK)) return 0;
    long nth = __atomic_add_fetch(&seen, 1, __ATOMIC_RELAXED), error = number("BAD_ERRNO", EIO);
    if (nth != number("BAD_NTH", nth)) return 0;
    if (log) {
        int out = open(log, O_WRONLY | O_APPEND | O_CREAT, 0600);
        syscall(SYS_write, out, "x", 1);
        close(out);
    }
    if (error == 0 && *count > 1) *count = 1 + (nth * 7919) % (*count < 3000 ? *count : 3000);
    if (error < 0) usleep(number("BAD_DELAY", 20000));
    if (error > 0) errno = error;
    return error > 0;
}

ssize_t read(int fd, void *bytes, size_t count) {
    return fails(fd, -1, &count) ? -1 : syscall(SYS_read, fd, bytes, count);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    return fails(fd, offset, &count) ? -1 : syscall(SYS_pread64, fd, bytes, count, offset);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    const char *volatile named = path;
    if (!getenv("BAD_LOOKS") || !named || !strstr(path, getenv("BAD_FILE"))) return syscall(SYS_statx, folder, path, flags, mask, found);
    errno = number("BAD_ERRNO", EIO);
    return -1;
}
