/* Finds a blocking transfer that a pause of this process has cut short, and whose rest its model has left unmoved.
 *
 * A call that has moved some bytes gives their count when it is stopped. That harms no model which loops on the count.
 */
#define _GNU_SOURCE
#include "lookouts.h"

#include <fcntl.h>
#include <poll.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "own_call.h"

enum { SLOTS = 251, SIGNAL_SET_BYTES = 8, LOOK_EVERY_US = 100 };

static atomic_int sleeper; /* its thread's id */
static atomic_uint pauses;
static atomic_int unfinished;
static char *_Atomic rests[SLOTS]; /* where each of those transfers stopped, by a hash of that address */
static _Atomic uint64_t digests[SLOTS]; /* of what each had left to send */

/* Nothing but a pause ends this wait; see signal(7). */
static void *count_pauses(void *unused) {
    sleeper = OWN_CALL(SYS_gettid);
    for (long no_signals = 0;; pauses++) OWN_CALL(SYS_rt_sigtimedwait, &no_signals, NULL, NULL, SIGNAL_SET_BYTES);
    return NULL;
}

static bool sleeper_is_awake(void) {
    char path[48], text[64] = {0};
    sprintf(path, "/proc/self/task/%d/stat", sleeper);
    int fd = OWN_CALL(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    OWN_CALL(SYS_read, fd, text, sizeof text - 1), OWN_CALL(SYS_close, fd);
    return strstr(text, ") R ") || strstr(text, ") D ");
}

/* Then it has counted every pause so far. */
static void await_sleeper(void) {
    while (!sleeper || sleeper_is_awake()) usleep(LOOK_EVERY_US);
}

bool pauses_watch(void) { return start_own_thread(count_pauses) && (await_sleeper(), true); }

typedef struct {
    int fd, flags;
    bool receives;
    size_t count; /* of its parts. 0 if the call is no transfer */
    const struct iovec *parts; /* NULL if it has only `whole` */
    struct iovec whole;
} Transfer;

static Transfer transfer_of(long number, const long argument[]) {
    Transfer it = {.fd = argument[0], .whole = {(void *)argument[1], argument[2]}};
    const struct msghdr *message = (void *)argument[1];
    it.receives = number == SYS_read || number == SYS_readv || number == SYS_recvfrom || number == SYS_recvmsg;
    switch (number) {
    case SYS_read: case SYS_write: it.count = 1; break;
    case SYS_readv: case SYS_writev: it.parts = (void *)argument[1], it.count = argument[2]; break;
    case SYS_recvfrom: case SYS_sendto: it.count = 1, it.flags = argument[3]; break;
    case SYS_recvmsg: case SYS_sendmsg: it.parts = message->msg_iov, it.count = message->msg_iovlen, it.flags = argument[2];
    }
    return it;
}

/* NULL if it has no such byte. */
static char *byte_at(size_t offset, const Transfer *it) {
    const struct iovec *parts = it->parts ?: &it->whole;
    for (size_t i = 0; i < it->count; offset -= parts[i++].iov_len)
        if (offset < parts[i].iov_len) return (char *)parts[i].iov_base + offset;
    return NULL;
}

/* FNV-1a of its descriptor, and of what it sends from there on. 0 for a receive. */
static uint64_t digest_from(size_t offset, const Transfer *it) {
    if (it->receives) return 0;
    const struct iovec *parts = it->parts ?: &it->whole;
    uint64_t prime = 0x100000001b3, digest = (0xcbf29ce484222325 ^ it->fd) * prime;
    for (size_t i = 0; i < it->count; offset -= parts[i++].iov_len)
        while (offset < parts[i].iov_len) digest = (digest ^ ((uint8_t *)parts[i].iov_base)[offset++]) * prime;
    return digest;
}

/* It is if it has all that it waits for, does not block, takes one message, or has lost its other end. */
static bool is_short_on_any_host(const Transfer *it, long moved_bytes) {
    int type = SOCK_STREAM, waiting_bytes = 0, least_bytes = 1;
    struct pollfd ended = {it->fd, it->receives ? POLLRDHUP : 0};
    if (it->receives && !(it->flags & MSG_WAITALL)) {
        OWN_CALL(SYS_getsockopt, it->fd, SOL_SOCKET, SO_RCVLOWAT, &least_bytes, &(socklen_t){sizeof least_bytes});
        if (moved_bytes >= least_bytes) return true;
    }
    if (it->flags & MSG_DONTWAIT || OWN_CALL(SYS_fcntl, it->fd, F_GETFL) & O_NONBLOCK) return true;
    OWN_CALL(SYS_ppoll, &ended, 1, &(struct timespec){0});
    if (!it->receives) return ended.revents;
    OWN_CALL(SYS_getsockopt, it->fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    OWN_CALL(SYS_ioctl, it->fd, FIONREAD, &waiting_bytes);
    return type != SOCK_STREAM || (ended.revents && !waiting_bytes);
}

/* A model goes on if it starts where it was stopped, or sends just the rest from elsewhere. */
unsigned pauses_before(long number, const long argument[]) {
    if (!unfinished) return pauses;
    Transfer it = transfer_of(number, argument);
    char *start = byte_at(0, &it);
    uint64_t digest = start && rests[(size_t)start % SLOTS] != start ? digest_from(0, &it) : 0;
    for (int i = 0; start && i < SLOTS; i++) {
        char *rest = rests[i];
        if (rest && (rest == start || (digest && digest == digests[i])) && atomic_compare_exchange_strong(rests + i, &rest, NULL))
            return unfinished--, pauses;
    }
    return pauses;
}

void pauses_after(long number, const long argument[], long result, unsigned count_before) {
    if (!sleeper || result <= 0) return;
    int models_errno = errno;
    Transfer it = transfer_of(number, argument);
    char *rest = byte_at(result, &it);
    if (rest && !is_short_on_any_host(&it, result) && (await_sleeper(), pauses != count_before))
        unfinished++, digests[(size_t)rest % SLOTS] = digest_from(result, &it), rests[(size_t)rest % SLOTS] = rest;
    errno = models_errno;
}

bool pauses_cut_a_transfer(void) {
    if (!unfinished) return false;
    for (int i = 0; i < SLOTS; i++) rests[i] = NULL;
    return atomic_exchange(&unfinished, 0);
}
