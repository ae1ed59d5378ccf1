// Loaded into a command, this makes one of its calls to the filesystem fail, and notes the files that it syncs.
//
//   SYNCED      a file to which the inode and the time of birth of each synced file are appended
//   SLOW_SYNC   each sync of a file whose path contains this takes a second and a half
//   FAULT_AT    the number of the call that fails, counted in the first process only
//   FAULT_KILLS if this is set, the process is killed there instead
//   FAULT_SPARES the calls of threads whose names begin with this are not counted
//   FAULT_MET   a file that is made once that call has come
//   TRACE       a file to which the path of each deleted file is appended, and `sync` for each call of fsync
//   SEEN        a file to which `locked` is appended for each lock that another holds, and `direct` for each read past the cache
//   DISK_FULL   if this is set, no write at an offset succeeds, as those of manifests and batches are
//   EXIT_CODE   the process exits with this code at its first write at an offset
//   LAST_UNLINK the process is killed once it has deleted a file whose path contains this
//   LAST_RENAME a thread stands still once it has given a file a path that ends in this
//   SLOW_SEEKS  each tiny read of a file whose path contains this takes 10 ms, and appends `seek` to SEEN
//   UNREADABLE  no read at an offset succeeds in the file with this path
//   NO_LOOKS    every look at a path that contains this fails, as on a stale mount
//   READS_HANG  if this is set too, no read of that file ever returns
//   HUNG        no folder whose path contains this is ever listed
//   FROZEN      looks, writes at an offset and syncs hang where the real path contains this, while the file FROZEN_WHILE exists
//   NO_ROOM_FOR_SPILLS no file without a name can grow beyond 256 KiB in a folder whose path contains this
//   CACHED      a look at a path that ends in this shows the file `CACHED.before`, as NFS shows attributes that it has cached
//   MOUNTS      a file that is read in place of /proc/self/mountinfo
//   TIMES       `one` gives each file's time of modification as its time of change, and `coarse` gives both in even seconds
//   NO_LINKS    if this is set, no hard link can be made
//   FIXED_MODES if this is set, every new folder has the mode 755, and no mode can be changed
//   OPEN_TO_ALL every file and folder whose real path begins with this shows the mode 777
//   LOST_ANSWER if this is set, every rename that is done says that its file is gone, as one does that NFS has sent twice
//   STALE       the first reads of files whose paths end in this fail, as they do on NFS while other hosts replace those

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(name) *)dlsym(RTLD_NEXT, #name))

static atomic_long calls_left;

__attribute__((constructor)) static void begin(void) {
    calls_left = getenv("FAULT_AT") ? atol(getenv("FAULT_AT")) : 0;
    unsetenv("FAULT_AT");
}

static int fails(void) {
    char thread[16] = "", *spared = getenv("FAULT_SPARES");
    if (spared && prctl(PR_GET_NAME, thread) == 0 && strncmp(thread, spared, strlen(spared)) == 0) return 0;
    if (calls_left-- != 1) return 0;
    close(creat(getenv("FAULT_MET"), 0600));
    if (getenv("FAULT_KILLS")) raise(SIGKILL);
    errno = EIO;
    return 1;
}

static int has_in_path(int file, const char *part) {
    if (!part) return 0;
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static void hang_if_frozen(int file, const char *path) {
    const char *part = getenv("FROZEN");
    if (!has_in_path(file, part) && !(part && path && strstr(path, part))) return;
    while (access(getenv("FROZEN_WHILE"), F_OK) == 0) usleep(100000);
}

char *realpath(const char *path, char *resolved) {
    hang_if_frozen(-1, path);
    return REAL(realpath)(path, resolved);
}

static int note_sync(int file, int result) {
    hang_if_frozen(file, NULL);
    if (has_in_path(file, getenv("SLOW_SYNC"))) usleep(1500000);
    struct statx found;
    if (result == 0 && getenv("SYNCED") && statx(file, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found) == 0) {
        int log = open(getenv("SYNCED"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
        dprintf(log, "%llu %u\n", (unsigned long long)found.stx_ino, found.stx_mask & STATX_BTIME ? found.stx_btime.tv_nsec : 0);
        close(log);
    }
    return result;
}

static void append(const char *variable, const char *line) {
    if (!getenv(variable)) return;
    int error = errno, log = open(getenv(variable), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    dprintf(log, "%s\n", line);
    close(log);
    errno = error;
}

static int trace(const char *line, int result) {
    if (result == 0) append("TRACE", line);
    return result;
}

int flock(int file, int operation) {
    int result = REAL(flock)(file, operation);
    if (result != 0 && errno == EWOULDBLOCK) append("SEEN", "locked");
    return result;
}

static int note_unlink(const char *path, int result) {
    if (getenv("LAST_UNLINK") && strstr(path, getenv("LAST_UNLINK"))) raise(SIGKILL);
    return trace(path, result);
}

int fsync(int file) { return fails() ? -1 : trace("sync", note_sync(file, REAL(fsync)(file))); }
int fdatasync(int file) { return fails() ? -1 : note_sync(file, REAL(fdatasync)(file)); }
int unlink(const char *path) { return fails() ? -1 : note_unlink(path, REAL(unlink)(path)); }
int rmdir(const char *path) { return fails() ? -1 : REAL(rmdir)(path); }

int mkdir(const char *path, mode_t mode) { return REAL(mkdir)(path, getenv("FIXED_MODES") ? 0755 : mode); }
int fchmod(int file, mode_t mode) { return getenv("FIXED_MODES") ? 0 : REAL(fchmod)(file, mode); }

int rename(const char *from, const char *to) {
    if (fails() || REAL(rename)(from, to) != 0) return -1;
    const char *last = getenv("LAST_RENAME");
    while (last && strlen(to) >= strlen(last) && !strcmp(to + strlen(to) - strlen(last), last)) pause();
    if (!getenv("LOST_ANSWER")) return 0;
    errno = ENOENT;
    return -1;
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    if (!getenv("NO_LINKS")) return REAL(linkat)(from_folder, from, to_folder, to, flags);
    errno = EPERM;
    return -1;
}

static int has_ending(int file, const char *ending) {
    char link[32], path[4096];
    if (!ending) return 0;
    sprintf(link, "/proc/self/fd/%d", file);
    long start = readlink(link, path, sizeof path) - strlen(ending);
    return start >= 0 && memcmp(path + start, ending, strlen(ending)) == 0;
}

ssize_t read(int file, void *bytes, size_t count) {
    static typeof(read) *real;
    static atomic_long reads;
    if (!real) real = REAL(read);
    while (getenv("READS_HANG") && has_ending(file, getenv("UNREADABLE"))) pause();
    if (getenv("MOUNTS") && has_ending(file, "/mountinfo")) dup2(open(getenv("MOUNTS"), O_RDONLY | O_CLOEXEC), file);
    if (!has_ending(file, getenv("STALE")) || reads++ >= 20) return real(file, bytes, count);
    errno = ESTALE;
    return -1;
}

static int show_mode(int result, int folder, const char *path, struct statx *found) {
    const char *start = getenv("OPEN_TO_ALL");
    char open_file[64], real[4096] = "";
    if (result != 0 || !start) return result;
    sprintf(open_file, "/proc/self/fd/%d", folder);
    int is_found = path && *path ? realpath(path, real) != NULL : readlink(open_file, real, sizeof real - 1) > 0;
    if (is_found && strstr(real, start) == real) found->stx_mode |= 0777;
    return 0;
}

static void blur_times(struct statx *found) {
    if (strcmp(getenv("TIMES"), "coarse") == 0) found->stx_mtime = (struct statx_timestamp){found->stx_mtime.tv_sec & ~1};
    found->stx_ctime = found->stx_mtime;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    // The standard library tries the call out with a null pointer.
    const char *volatile named = path, *name = getenv("CACHED");
    char before[4096];
    hang_if_frozen(folder, named);
    if (getenv("NO_LOOKS") && named && strstr(named, getenv("NO_LOOKS"))) {
        errno = ESTALE;
        return -1;
    }
    // Of the looks at files with FAILING in their paths, the one with the number FAILING_LOOK fails.
    static _Atomic long looks;
    const char *failing = getenv("FAILING");
    if (failing && named && (strstr(named, failing) || has_in_path(folder, failing)) && ++looks == atol(getenv("FAILING_LOOK"))) {
        close(creat(getenv("FAULT_MET"), 0600));
        errno = EIO;
        return -1;
    }
    if (!name || !named || strlen(path) < strlen(name) || strcmp(path + strlen(path) - strlen(name), name) != 0) {
        int result = show_mode(REAL(statx)(folder, named, flags, mask, found), folder, named, found);
        if (result == 0 && getenv("TIMES")) blur_times(found);
        return result;
    }
    sprintf(before, "%s.before", path);
    return REAL(statx)(folder, before, flags, mask, found);
}

DIR *opendir(const char *path) {
    while (getenv("HUNG") && strstr(path, getenv("HUNG"))) pause();
    return fails() ? NULL : REAL(opendir)(path);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    struct stat named, found;
    if (getenv("SEEN") && fcntl(file, F_GETFL) & O_DIRECT) append("SEEN", "direct");
    if (count <= 4 && has_in_path(file, getenv("SLOW_SEEKS"))) append("SEEN", "seek"), usleep(10000);
    const char *path = getenv("UNREADABLE");
    int is_named = path && stat(path, &named) == 0 && fstat(file, &found) == 0 && named.st_ino == found.st_ino;
    if (!is_named) return REAL(pread64)(file, bytes, count, offset);
    while (getenv("READS_HANG")) pause();
    errno = EIO;
    return -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    if (getenv("EXIT_CODE")) _exit(atoi(getenv("EXIT_CODE")));
    hang_if_frozen(file, NULL);
    int is_spill = has_in_path(file, getenv("NO_ROOM_FOR_SPILLS")) && has_in_path(file, "(deleted)");
    if (!getenv("DISK_FULL") && !(is_spill && offset + count > 256 << 10)) return REAL(pwrite64)(file, bytes, count, offset);
    errno = ENOSPC;
    return -1;
}
