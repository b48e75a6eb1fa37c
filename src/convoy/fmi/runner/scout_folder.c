/* Gives a runner's scout its own view of the instance's folder. It takes the place of native/logs.c.
 *
 * The view lies in memory that is rewound with the models', so it costs only what a window changes. It has every
 * file's name and size, and the bytes of small ones. A call whose true answer does not follow from that ends the scout.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>

#include "../native/scout.h"
#include "layout.h"

enum { MOST_FILES = 4096, MOST_HELD = 64, MOST_OPEN = 256, NAME_BYTES = 256, SMALL_BYTES = 64 << 10 };
enum { SETTLED_S = 2 }; /* a file that is older shows its next change in its time, so it can be read when it is wanted */
enum { UNKNOWN = -4096, PLAIN_FLAGS = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND | O_CLOEXEC };

typedef struct {
    char name[NAME_BYTES]; /* as "./unit-1/work/log", or a time zone's whole path; empty if it has none */
    struct stat found;     /* its mode is 0 while this entry is free */
    char *bytes;           /* all of them, or NULL */
    bool is_on_disk;       /* unless the real unit has changed it since */
    bool is_mapped;        /* the mapping would not show a change in this view */
} File;

typedef struct {
    bool is_taken;
    File *file; /* NULL unless it is a plain one */
    int flags;
    off_t position;
} Open;

static struct {
    int file_count;
    bool is_whole;
    mode_t mask;
    File *working, *holders[MOST_HELD];
    Open opens[MOST_OPEN];
    File files[MOST_FILES];
    ino_t numbers[MOST_FILES], last_number; /* as file_numbers.py gives them; 0 until one is asked for */
    char held[MOST_HELD][SMALL_BYTES];
} view;

#define EACH_FILE(file) for (File *file = view.files; file < view.files + view.file_count; file++)

static File *add(struct stat found) {
    File *file = view.files;
    while (file < view.files + view.file_count && file->found.st_mode) file++;
    if (file == view.files + MOST_FILES) return NULL;
    view.file_count += file == view.files + view.file_count;
    view.numbers[file - view.files] = 0;
    return *file = (File){.found = found}, file;
}

static void forget_if_unreachable(File *file) {
    for (int fd = 0; fd < MOST_OPEN; fd++)
        if (view.opens[fd].file == file) return;
    if (!*file->name) *file = (File){0};
}

static bool hold(File *file) {
    for (int i = 0; i < MOST_HELD && !file->bytes; i++)
        if (!view.holders[i] || view.holders[i]->bytes != view.held[i]) (view.holders[i] = file)->bytes = view.held[i];
    return file->bytes;
}

static bool read_disk(const File *file, char *to, size_t size, off_t from) {
    struct stat now;
    memset(to, 0, size); /* the kernel cannot write to a page that rewind.c has protected */
    int fd = OWN_CALL(SYS_openat, FOLDER_FD, file->name, O_RDONLY);
    bool ok = OWN_CALL(SYS_pread64, fd, to, size, from) == (long)size && !OWN_CALL(SYS_fstat, fd, &now);
    OWN_CALL(SYS_close, fd);
    return ok && now.st_ino == file->found.st_ino && !memcmp(&now.st_mtim, &file->found.st_mtim, sizeof now.st_mtim);
}

/* So many of its first bytes are still wanted. */
static void leave_disk(File *file, off_t size) {
    if (size > SMALL_BYTES || !hold(file) || (size && !read_disk(file, file->bytes, size, 0))) file->bytes = NULL;
    file->is_on_disk = false;
}

static void resize(File *file, off_t size) {
    off_t kept = MIN(size, file->found.st_size);
    if (file->is_on_disk || !kept) leave_disk(file, kept);
    if (size > SMALL_BYTES) file->bytes = NULL;
    if (file->bytes) memset(file->bytes + kept, 0, size - kept);
    file->found.st_size = size;
    OWN_CALL(SYS_clock_gettime, CLOCK_REALTIME, &file->found.st_mtim);
}

static File *with_inode(struct stat found) {
    EACH_FILE(file) if (file->found.st_ino == found.st_ino && file->found.st_dev == found.st_dev) return file;
    return add(found);
}

static bool list(const char *name, time_t now) {
    struct stat found;
    File *file = OWN_CALL(SYS_newfstatat, FOLDER_FD, name, &found) ? NULL : with_inode(found);
    if (!file || (found.st_mode & 0600) != 0600) return false;
    strcpy(file->name, name);
    if ((file->is_on_disk = S_ISREG(found.st_mode))) {
        time_t changed = found.st_mtime <= LAST_STAMP_S ? found.st_ctime : found.st_mtime; /* see clock_stamp */
        if (changed + SETTLED_S >= now) leave_disk(file, found.st_size);
        return true;
    }
    char entries[2048] __attribute__((aligned(8))), inner[NAME_BYTES];
    long fd = OWN_CALL(SYS_openat, FOLDER_FD, name, O_RDONLY | O_DIRECTORY), size = -1;
    bool ok = true;
    while (ok && (size = OWN_CALL(SYS_getdents64, fd, entries, sizeof entries)) > 0)
        for (struct dirent64 *each = (void *)entries; ok && (char *)each < entries + size; each = (void *)each + each->d_reclen)
            if (strcmp(each->d_name, ".") && strcmp(each->d_name, ".."))
                ok = snprintf(inner, sizeof inner, "%s/%s", name, each->d_name) < NAME_BYTES && list(inner, now);
    OWN_CALL(SYS_close, fd);
    return ok && !size;
}

static bool note_mapped(Mapping mapping, void *unused) {
    if (mapping.inode) EACH_FILE(file) file->is_mapped |= file->found.st_ino == mapping.inode;
    return true;
}

/* The guard answers a call that Linux lacks. A mapping would show what the real unit writes later, so none may. */
static bool note_numbers_and_mappings(void) {
    static ino_t inodes[MOST_FILES]; /* apart from the answer, as the call may be restarted */
    EACH_FILE(file) inodes[file - view.files] = file->found.st_ino;
    view.last_number = syscall(SYS_tuxcall, inodes, (long)view.file_count, view.numbers, 0L, 0L, 0L);
    bool ok = each_mapping(note_mapped, NULL);
    for (const Open *open = view.opens; open < view.opens + MOST_OPEN; open++)
        if (open->file && open->file->is_mapped && open->flags & O_ACCMODE) scout_end(FORBIDDEN_CALL, SYS_mmap);
    return ok;
}

/* The real unit waits meanwhile. The folder's descriptor comes after the models'. */
bool logs_note(int fd) {
    struct stat found;
    if (fd == FOLDER_FD) {
        view.opens[0].is_taken = view.opens[1].is_taken = view.opens[2].is_taken = true;
        view.mask = OWN_CALL(SYS_umask, 0);
        view.is_whole = list(".", OWN_CALL(SYS_time)) && !OWN_CALL(SYS_stat, ".", &found) && (view.working = with_inode(found));
        view.is_whole &= note_numbers_and_mappings();
    } else if (fd < MOST_OPEN && !OWN_CALL(SYS_fstat, fd, &found) && !S_ISFIFO(found.st_mode)) { /* pipes are ours */
        int flags = OWN_CALL(SYS_fcntl, fd, F_GETFL);
        File *file = S_ISREG(found.st_mode) && !(flags & O_PATH) ? with_inode(found) : NULL;
        bool is_small_and_deleted = file && !found.st_nlink && found.st_size <= SMALL_BYTES;
        if (is_small_and_deleted && hold(file) && pread(fd, file->bytes, found.st_size, 0) != found.st_size) file->bytes = NULL;
        view.opens[fd] = (Open){true, file, flags, lseek(fd, 0, SEEK_CUR)};
    }
    return fd == FOLDER_FD;
}

typedef struct {
    long error; /* 0 if its folder is there */
    File *file;
    char name[NAME_BYTES];
} Path;

static Path follow(const char *text) {
    Path path = {UNKNOWN};
    if (!view.is_whole || !*text || text[strlen(text) - 1] == '/') return path;
    if (*text == '/' && strncmp(text += strspn(text, "/") - 1, FOLDER "/", sizeof FOLDER)) return path;
    strcpy(path.name, *text == '/' ? (text += sizeof FOLDER, ".") : view.working->name);
    for (size_t size; *text; text += size + strspn(text + size, "/")) {
        size = strcspn(text, "/");
        if (size == 2 && !memcmp(text, "..", 2) && path.name[1]) *strrchr(path.name, '/') = 0;
        else if (strlen(path.name) + size + 1 >= NAME_BYTES || !strncmp(text, "..", MAX(size, 2))) return path;
        else if (strncmp(text, ".", size)) strncat(strcat(path.name, "/"), text, size);
        path.file = NULL;
        EACH_FILE(file) if (!strcmp(file->name, path.name)) path.file = file;
        if (text[size] && !(path.file && S_ISDIR(path.file->found.st_mode))) return (Path){path.file ? -ENOTDIR : -ENOENT};
    }
    return path.error = 0, path;
}

/* As `follow`, for a call that only looks. libc reads the host's time zone at a first localtime or gmtime. */
static Path look_at(const char *text) {
    static const char ZONES[] = "/usr/share/zoneinfo/";
    bool is_zone = !strcmp(text, "/etc/localtime") || !strncmp(text, ZONES, sizeof ZONES - 1);
    if (!is_zone || strlen(text) >= NAME_BYTES) return follow(text);
    struct stat found;
    long fd = OWN_CALL(SYS_openat, FOLDER_FD, text, O_RDONLY);
    if (fd < 0) return (Path){errno == ENOENT ? -ENOENT : UNKNOWN};
    File *file = !OWN_CALL(SYS_fstat, fd, &found) && S_ISREG(found.st_mode) ? with_inode(found) : NULL;
    OWN_CALL(SYS_close, fd);
    if (!file) return (Path){UNKNOWN};
    strcpy(file->name, text), file->is_on_disk = true;
    view.numbers[file - view.files] = found.st_ino; /* so that it takes none from the folder's files */
    return (Path){0, file};
}

static long unless_plain(const Path *path) {
    return path->error ?: !path->file ? -ENOENT : S_ISREG(path->file->found.st_mode) ? 0 : UNKNOWN;
}

static long create(Path *path, mode_t mode) {
    if (path->error || path->file) return path->error ?: -EEXIST;
    struct stat found = view.working->found;
    found.st_mode = mode & ~view.mask, found.st_nlink = 1, found.st_size = 0;
    if ((found.st_mode & 0600) != 0600 || !(path->file = add(found))) return UNKNOWN;
    strcpy(path->file->name, path->name);
    return 0;
}

static long open_file(Path path, int flags, mode_t mode) {
    long fd = 0, error = flags & ~PLAIN_FLAGS ? UNKNOWN : 0;
    if (!error && flags & O_CREAT && (!path.file || flags & O_EXCL)) error = create(&path, S_IFREG | (mode & 0777)), flags |= O_TRUNC;
    if (error || (error = unless_plain(&path))) return error;
    if (path.file->is_mapped && flags & (O_ACCMODE | O_CREAT | O_TRUNC)) return UNKNOWN;
    while (view.opens[fd].is_taken)
        if (++fd == MOST_OPEN) return UNKNOWN;
    if (flags & O_TRUNC) resize(path.file, 0);
    return view.opens[fd] = (Open){true, path.file, flags}, fd;
}

static long remove_file(Path path) { return unless_plain(&path) ?: (*path.file->name = 0, forget_if_unreachable(path.file), 0); }

static long rename_file(Path from, Path to) {
    long error = from.error ?: to.error ?: unless_plain(&from) ?: to.file && to.file != from.file ? remove_file(to) : 0;
    if (!error && from.file->is_on_disk) leave_disk(from.file, from.file->found.st_size);
    return error ?: (strcpy(from.file->name, to.name), 0);
}

/* As guard.py answers the real unit. */
static long describe(const File *file, struct stat *answer) {
    if (!*file->name) return UNKNOWN;
    *answer = file->found;
    ino_t *number = view.numbers + (file - view.files);
    answer->st_ino = *number = *number ?: ++view.last_number;
    answer->st_dev = 1, answer->st_blksize = 4096, answer->st_blocks = (answer->st_size + 511) / 512;
    return answer->st_atim = answer->st_ctim = answer->st_mtim, 0;
}

static long describe_path(Path path, struct stat *answer) { return path.error ?: path.file ? describe(path.file, answer) : -ENOENT; }

static long read_at(const Open *open, char *to, size_t size, off_t *at) {
    const File *file = open->file;
    if ((open->flags & O_ACCMODE) == O_WRONLY || *at < 0) return UNKNOWN;
    if (!(size = MIN(size, (size_t)MAX(file->found.st_size - *at, 0)))) return 0;
    if (file->bytes) memcpy(to, file->bytes + *at, size);
    else if (!file->is_on_disk || !read_disk(file, to, size, *at)) return UNKNOWN;
    return *at += size, size;
}

static long write_at(const Open *open, const char *from, size_t size, off_t *at) {
    File *file = open->file;
    if ((open->flags & O_ACCMODE) == O_RDONLY || *at < 0) return UNKNOWN;
    if (!size) return 0;
    if (open->flags & O_APPEND) *at = file->found.st_size;
    resize(file, MAX(file->found.st_size, *at + (off_t)size));
    if (file->bytes) memcpy(file->bytes + *at, from, size);
    return *at += size, size;
}

static long on_descriptor(int call, Open *open, long b, long c, long d) {
    File *file = open->file;
    long sum = 0;
    switch (call) {
    case SYS_read: return read_at(open, (char *)b, c, &open->position);
    case SYS_pread64: return read_at(open, (char *)b, c, &d);
    case SYS_write: return write_at(open, (char *)b, c, &open->position);
    case SYS_pwrite64: return write_at(open, (char *)b, c, &d);
    case SYS_writev:
        for (const struct iovec *part = (void *)b; part < (struct iovec *)b + (int)c && sum >= 0; part++)
            sum += write_at(open, part->iov_base, part->iov_len, &open->position);
        return sum;
    case SYS_lseek:
        b += (int)c == SEEK_CUR ? open->position : (int)c == SEEK_END ? file->found.st_size : 0;
        return (unsigned)c > SEEK_END ? UNKNOWN : b < 0 ? -EINVAL : (open->position = b);
    case SYS_ftruncate: return b < 0 || (open->flags & O_ACCMODE) == O_RDONLY ? UNKNOWN : (resize(file, b), 0);
    case SYS_fsync: case SYS_fdatasync: return 0;
    case SYS_fstat: return describe(file, (void *)b);
    case SYS_newfstatat: return *(char *)b ? UNKNOWN : describe(file, (void *)c);
    case SYS_close: return *open = (Open){0}, forget_if_unreachable(file), 0;
    }
    return UNKNOWN;
}

static long carry_out(int call, long a, long b, long c, long d) {
    Path path;
    switch (call) {
    case SYS_openat: return (int)a == AT_FDCWD ? open_file((c & ~O_CLOEXEC ? follow : look_at)((char *)b), c, d) : UNKNOWN;
    case SYS_open: return open_file(follow((char *)a), b, c);
    case SYS_creat: return open_file(follow((char *)a), O_WRONLY | O_CREAT | O_TRUNC, b);
    case SYS_unlink: return remove_file(follow((char *)a));
    case SYS_rename: return rename_file(follow((char *)a), follow((char *)b));
    case SYS_mkdir: return path = follow((char *)a), create(&path, S_IFDIR | (b & 0777));
    case SYS_access: return path = follow((char *)a), b & X_OK ? UNKNOWN : path.error ?: path.file ? 0 : -ENOENT;
    case SYS_stat: return describe_path(look_at((char *)a), (void *)b);
    case SYS_close:
        if ((int)a < 0) return -EBADF;
        break;
    case SYS_newfstatat:
        if ((int)a == AT_FDCWD) return describe_path(look_at((char *)b), (void *)c);
    }
    return (unsigned)a < MOST_OPEN && view.opens[(unsigned)a].file ? on_descriptor(call, view.opens + (unsigned)a, b, c, d) : UNKNOWN;
}

bool logs_answer(int call, const long argument[4], long *result) {
    int models_errno = errno;
    *result = carry_out(call, argument[0], argument[1], argument[2], argument[3]);
    errno = models_errno;
    return *result != UNKNOWN;
}
