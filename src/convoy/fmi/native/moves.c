/* An instance's /tmp is a mount of a folder that lies beside its others, and Linux moves or links no file between mounts.
 * A call that fails for that reason is repeated with paths that lead to the same files through one mount.
 * A folder is not moved so: whoever works in it, or has it open, would be left outside its old mount, and lose its path.
 */
#define _GNU_SOURCE
#include "moves.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int (*plain_renameat)(int, const char *, int, const char *);
int (*plain_linkat)(int, const char *, int, const char *, int);

static struct {
    char shown[PATH_MAX], kept[PATH_MAX];
} mounts[2];
static size_t mount_count;

bool moves_allow(const char *shown, const char *kept) {
    if (mount_count == sizeof mounts / sizeof *mounts) return errno = ENOSPC, false;
    snprintf(mounts[mount_count].shown, PATH_MAX, "%s", shown);
    snprintf(mounts[mount_count++].kept, PATH_MAX, "%s", kept);
    return true;
}

/* Gives `path` itself, unless its folder lies in one of those mounts. Both buffers have PATH_MAX bytes. */
static const char *unmounted(int at, const char *path, char *other, char *folder) {
    const char *name = path + strlen(path);
    while (name > path && name[-1] == '/') name--;
    while (name > path && name[-1] != '/') name--;
    struct stat seen, found;
    snprintf(other, PATH_MAX, "%.*s.", (int)(name - path), path);
    int fd = *name ? openat(at, other, O_PATH | O_CLOEXEC) : -1;
    if (fd < 0) return path;
    sprintf(other, "/proc/self/fd/%d", fd);
    bool is_known = readlink(other, memset(folder, 0, PATH_MAX), PATH_MAX - 1) > 0 && !fstat(fd, &seen);
    close(fd);
    for (size_t i = 0; is_known && i < mount_count; i++) {
        size_t skipped = strlen(mounts[i].shown);
        if (strncmp(folder, mounts[i].shown, skipped)) continue;
        size_t length = (size_t)snprintf(other, PATH_MAX, "%s%s/", mounts[i].kept, folder + skipped);
        if (length + strlen(name) >= PATH_MAX || stat(other, &found)) continue;
        if (found.st_dev != seen.st_dev || found.st_ino != seen.st_ino) continue; /* another mount lies within it */
        strcpy(other + length, name);
        return other;
    }
    return path;
}

typedef int Move(int from_fd, const char *from, int to_fd, const char *to, int flags);

static int across(Move *move, int from_fd, const char *from, int to_fd, const char *to, int flags) {
    int before = errno, result = move(from_fd, from, to_fd, to, flags);
    if (!result || errno != EXDEV || !mount_count) return result;
    struct stat moved;
    if (!fstatat(from_fd, from, &moved, AT_SYMLINK_NOFOLLOW) && S_ISDIR(moved.st_mode)) return errno = EXDEV, result;
    /* A thread's stack may have no room for these, and a signal's handler may not call malloc. */
    char(*buffers)[PATH_MAX] = mmap(NULL, 3 * PATH_MAX, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (buffers == MAP_FAILED) return errno = EXDEV, result;
    from = unmounted(from_fd, from, buffers[0], buffers[2]), to = unmounted(to_fd, to, buffers[1], buffers[2]);
    errno = before;
    result = move(from_fd, from, to_fd, to, flags);
    munmap(buffers, 3 * PATH_MAX);
    return result;
}

static int plain_move(int from_fd, const char *from, int to_fd, const char *to, int flags) { return plain_renameat(from_fd, from, to_fd, to); }

int moving_rename(const char *from, const char *to) { return across(plain_move, AT_FDCWD, from, AT_FDCWD, to, 0); }
int moving_renameat(int from_fd, const char *from, int to_fd, const char *to) { return across(plain_move, from_fd, from, to_fd, to, 0); }
int moving_link(const char *from, const char *to) { return across(plain_linkat, AT_FDCWD, from, AT_FDCWD, to, 0); }
int moving_linkat(int from_fd, const char *from, int to_fd, const char *to, int flags) { return across(plain_linkat, from_fd, from, to_fd, to, flags); }
