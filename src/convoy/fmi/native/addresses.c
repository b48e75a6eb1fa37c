/* A thread that notes each socket address that this process, or any that it starts, names to the kernel.
 * It notes questions for a network card too, and has full_disks.c judge a request for room that trouble.c cannot see.
 * In a probe it also notes the two ways in which an instance could meet another despite its namespaces.
 * It judges no note: sandbox/calls.py does.
 *
 * A signal can interrupt a call that waits for the thread. So it can leave sockets and room alone, and this process then notes its own sockets.
 */
#include "module.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/rtnetlink.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>

#include "addresses.h"
#include "full_disks.h"
#include "neighbours.h"
#include "own_call.h"
#include "own_thread.h"
#include "trouble.h"

#if defined(__x86_64__)
#define ARCHITECTURE AUDIT_ARCH_X86_64
enum { SOCKET_OF_32_BITS = 359 };
#else
#define ARCHITECTURE AUDIT_ARCH_AARCH64
enum { SOCKET_OF_32_BITS = 281 };
#endif
enum { SOCKETCALL = 102, FIRST_ROOM = 2048, HASHES = 1 << 12, SWITCH_AT_ONCE = 1 };

typedef struct {
    /* 'c' it connects to the address, 'd' it sends a datagram there, 's' it serves, '?' unknown;
     * 'a' the address has answered, 'm' it asks for network cards;
     * 'l' it locks the host's file with that path, 'p' a program of its lists the processes */
    char use;
    char address[sizeof(struct sockaddr_un) + 1];
    int64_t step; /* that was begun last, at its first use */
} Note;

/* Those that Python has not taken yet. They lie in a mapping, as the model's threads may hold malloc's locks. */
static Note *notes;
static size_t count, room;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int listener;
static pid_t notes_own; /* this process, if the filter leaves sockets alone */
static volatile Progress *_Atomic progress;

static void make_room(void) {
    size_t bytes = room * sizeof *notes;
    long larger = room ? OWN_CALL(SYS_mremap, notes, bytes, 2 * bytes, MREMAP_MAYMOVE)
                       : OWN_CALL(SYS_mmap, NULL, FIRST_ROOM * sizeof *notes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    if (larger == -1) trouble_end(ENOMEM);
    notes = (Note *)larger, room = room ? 2 * room : FIRST_ROOM;
}

/* Most repeats are left out, by the latest note with the same hash. No other note ever is. */
static void keep(Note note) {
    static size_t latest[HASHES];
    uint32_t hash = 0;
    for (size_t i = 0; i < offsetof(Note, step); i++) hash = (hash ^ ((unsigned char *)&note)[i]) * 16777619;
    size_t *like = latest + (hash ^ hash >> 16) % HASHES;
    note.step = progress ? progress->step : 0;
    pthread_mutex_lock(&lock);
    if (*like >= count || memcmp(notes + *like, &note, offsetof(Note, step))) {
        if (count == room) make_room();
        notes[*like = count++] = note;
    }
    pthread_mutex_unlock(&lock);
}

static bool peek(pid_t caller, uintptr_t from, void *to, size_t size) {
    struct iovec ours = {to, size}, theirs = {(void *)from, size};
    if (process_vm_readv(caller, &ours, 1, &theirs, 1, 0) == (ssize_t)size) return true;
    if (errno != ESRCH) keep((Note){'?'});
    return false;
}

/* Gives its family. */
static int note_address(pid_t caller, char use, uintptr_t at, socklen_t size) {
    struct sockaddr_un given = {0};
    if (!at || size < sizeof given.sun_family || !peek(caller, at, &given, Py_MIN(size, sizeof given))) return AF_UNSPEC;
    Note note = {use};
    /* Without the padding, which callers leave as they find it. */
    size = given.sun_family == AF_INET    ? 8
           : given.sun_family == AF_INET6 ? 24
                                          : 3 + strnlen(given.sun_path + 1, sizeof given.sun_path - 1);
    memcpy(note.address, &given, size);
    if (given.sun_family != AF_UNSPEC && given.sun_family != AF_NETLINK) keep(note);
    return given.sun_family;
}

/* `getifaddrs` sends this request. */
static void note_request(pid_t caller, uintptr_t at, size_t size) {
    struct nlmsghdr head;
    if (size >= sizeof head && peek(caller, at, &head, sizeof head) && head.nlmsg_type == RTM_GETLINK) keep((Note){'m'});
}

static void note_message(pid_t caller, char use, uintptr_t at) {
    struct msghdr message;
    struct iovec first;
    if (!peek(caller, at, &message, sizeof message)) return;
    if (note_address(caller, use, (uintptr_t)message.msg_name, message.msg_namelen) != AF_NETLINK || !message.msg_iovlen) return;
    if (peek(caller, (uintptr_t)message.msg_iov, &first, sizeof first)) note_request(caller, (uintptr_t)first.iov_base, first.iov_len);
}

static void judge_allocation(pid_t caller, const __u64 *arguments) {
    char file[48];
    sprintf(file, "/proc/%d/fd/%d", caller, (int)arguments[0]);
    disks_check_allocation(file, arguments[1], arguments[2], arguments[3]);
}

/* All files but its own and the shared ones are read-only to an instance. */
static void note_lock(pid_t caller, int fd) {
    char file[48];
    struct statfs mount;
    Note note = {'l'};
    sprintf(file, "/proc/%d/fd/%d", caller, fd);
    if (!statfs(file, &mount) && mount.f_flags & ST_RDONLY && readlink(file, note.address, sizeof note.address) > 0) keep(note);
}

/* neighbours.c mends the list for the model's own threads. */
static void note_listing(pid_t caller, int fd) {
    char folder[48];
    sprintf(folder, "/proc/%d/fd/%d", caller, fd);
    if (!syscall(SYS_tgkill, getpid(), caller, 0) || (fd = open(folder, O_PATH | O_CLOEXEC)) < 0) return;
    if (lists_processes(fd)) keep((Note){'p'});
    close(fd);
}

static void note_call(pid_t caller, const struct seccomp_data *call, bool is_answered) {
    const __u64 *arguments = call->args;
    char sends = is_answered ? 'a' : 'd';
    switch (call->arch == ARCHITECTURE ? call->nr : -1) {
    case SYS_connect: return (void)note_address(caller, is_answered ? 'a' : 'c', arguments[1], arguments[2]);
    case SYS_sendto:
        if (note_address(caller, sends, arguments[4], arguments[5]) == AF_NETLINK) note_request(caller, arguments[1], arguments[2]);
        return;
    case SYS_bind: return (void)note_address(caller, 's', arguments[1], arguments[2]);
    case SYS_ioctl: return keep((Note){'m'});
    case SYS_fallocate: return judge_allocation(caller, arguments);
    case SYS_flock: return note_lock(caller, arguments[0]);
    case SYS_getdents64: return note_listing(caller, arguments[0]);
    case SYS_listen: return keep((Note){'s'});
    case SYS_sendmsg: case SYS_sendmmsg:
        for (unsigned i = 0; i < (call->nr == SYS_sendmsg ? 1 : Py_MIN((unsigned)arguments[2], UIO_MAXIOV)); i++)
            note_message(caller, sends, arguments[1] + i * sizeof(struct mmsghdr));
        return;
    default: keep((Note){'?'});
    }
}

/* Nothing has seen which addresses its programs serve. But in its own network, only those can answer. */
void addresses_note_own(long number, const long argument[], long result) {
    bool names_address = number == SYS_connect || number == SYS_bind || (number == SYS_sendto && argument[4]) ||
                         (number == SYS_sendmsg && result != -EFAULT && result != -EBADF && result != -ENOTSOCK &&
                          ((struct msghdr *)argument[1])->msg_name);
    if (!notes_own || !names_address || getpid() != notes_own) return;
    int models_errno = errno;
    sigset_t all, before;
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &before); /* a handler's call would wait for `lock` */
    struct pollfd socket = {argument[0], POLLOUT}; /* unlike SO_ERROR, this leaves the error for the model */
    struct timespec patience = {.tv_nsec = 50000000}; /* on a loopback interface, the answer has nearly always come */
    bool is_refused = result == -EINPROGRESS && OWN_CALL(SYS_ppoll, &socket, 1, &patience) > 0 && socket.revents & POLLERR;
    is_refused |= result == -ECONNREFUSED || result == -ENETUNREACH || result == -EHOSTUNREACH || result == -EADDRNOTAVAIL ||
                  result == -ENOENT || result == -EACCES;
    struct seccomp_data call = {number, ARCHITECTURE};
    memcpy(call.args, argument, sizeof call.args);
    note_call(notes_own, &call, !is_refused);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    errno = models_errno;
}

static void *watch(void *unused) {
    while (true) {
        struct seccomp_notif call = {0};
        if (!ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) {
            note_call(call.pid, &call.data, false);
            struct seccomp_notif_resp answer = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
            while (ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer) && errno == EINTR) continue;
        } else if (errno != ENOENT && errno != EINTR) { /* the model has closed the listener */
            return keep((Note){'?'}), NULL;
        }
    }
}

#define LOAD(at) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, at)
#define RETURN(action) BPF_STMT(BPF_RET | BPF_K, action)
#define SKIP_UNLESS(value, lines) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, lines)
#define STOP(number) SKIP_UNLESS(number, 1), RETURN(for_sockets)

PyObject *watch_addresses(PyObject *module, PyObject *arguments) {
    int is_probe, stops_sockets;
    if (!PyArg_ParseTuple(arguments, "pp", &is_probe, &stops_sockets)) return NULL;
    unsigned for_sockets = stops_sockets ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_ALLOW;
    unsigned if_probed = is_probe ? for_sockets : SECCOMP_RET_ALLOW;
    struct sock_filter rules[] = {
        LOAD(offsetof(struct seccomp_data, arch)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 6, 0),
        LOAD(offsetof(struct seccomp_data, nr)),
        STOP(SOCKETCALL), STOP(SOCKET_OF_32_BITS),
        RETURN(SECCOMP_RET_ALLOW),
        LOAD(offsetof(struct seccomp_data, nr)),
        STOP(SYS_connect), STOP(SYS_bind), STOP(SYS_listen), STOP(SYS_sendmsg), STOP(SYS_sendmmsg),
        SKIP_UNLESS(SYS_io_uring_setup, 1), RETURN(SECCOMP_RET_ERRNO | ENOSYS), /* its calls pass no filter */
        SKIP_UNLESS(SYS_getdents64, 1), RETURN(if_probed),
        SKIP_UNLESS(SYS_flock, 4),
        LOAD(offsetof(struct seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, LOCK_EX, 0, 1),
        RETURN(if_probed),
        RETURN(SECCOMP_RET_ALLOW),
        SKIP_UNLESS(SYS_ioctl, 4),
        LOAD(offsetof(struct seccomp_data, args[1])),
        SKIP_UNLESS(SIOCGIFHWADDR, 1), RETURN(SECCOMP_RET_USER_NOTIF),
        RETURN(SECCOMP_RET_ALLOW),
        SKIP_UNLESS(SYS_fallocate, 8),
        LOAD(offsetof(struct seccomp_data, args[5])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, OWN_CALL_MARK, 5, 0), /* trouble.c sees its answer */
        LOAD(offsetof(struct seccomp_data, args[3]) + 4), /* the size's top half */
        SKIP_UNLESS(0, 2),
        LOAD(offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, LEAST_FREE_BYTES, 0, 1), /* a disk that lacks less is seen to be full */
        RETURN(for_sockets),
        RETURN(SECCOMP_RET_ALLOW),
        SKIP_UNLESS(SYS_sendto, 3),
        LOAD(offsetof(struct seccomp_data, args[5])), /* the address's size */
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 0),
        RETURN(for_sockets),
        RETURN(SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof rules / sizeof *rules, rules};
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        (listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program)) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    ioctl(listener, SECCOMP_IOW(4, __u64), SWITCH_AT_ONCE); /* from Linux 6.6 */
    make_room(); /* before a model can lower its limits */
    notes_own = stops_sockets ? 0 : getpid();
    if (!start_own_thread(watch)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

PyObject *note_steps_from(PyObject *module, PyObject *arguments) {
    int fd;
    if (!PyArg_ParseTuple(arguments, "i", &fd)) return NULL;
    if (!listener || fd < 0) Py_RETURN_NONE;
    Progress *shared = mmap(NULL, sizeof *shared, PROT_READ, MAP_SHARED, fd, 0);
    if (shared == MAP_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    progress = shared;
    Py_RETURN_NONE;
}

PyObject *take_addresses(PyObject *module, PyObject *unused) {
    pthread_mutex_lock(&lock);
    PyObject *taken = PyBytes_FromStringAndSize((char *)notes, count * sizeof(Note));
    if (taken) count = 0;
    pthread_mutex_unlock(&lock);
    return taken;
}
