/* Finds a blocking transfer that a pause of this process has cut short, and whose rest its model has left unmoved.
 *
 * A call that has moved some bytes gives their count when it is stopped. That harms no model which loops on the count.
 */
#define _GNU_SOURCE
#include "lookouts.h"

#include <fcntl.h>
#include <poll.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "own_call.h"

enum { SLOTS = 251, SIGNAL_SET_BYTES = 8, LOOK_EVERY_US = 100 };

static atomic_int sleeper; /* its thread's id */
static atomic_uint pauses, pauses_before_unfinished;
static atomic_int unfinished;
static char *_Atomic rests[SLOTS]; /* where each of those transfers stopped, by a hash of that address */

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

/* Where a call that should move all its bytes has the one at `offset`. NULL if it has no such byte, or is another call. */
static char *byte_at(size_t offset, long number, const long argument[]) {
    struct iovec whole = {(void *)argument[1], argument[2]};
    const struct msghdr *message = &(struct msghdr){.msg_iov = &whole, 1}, parts = {.msg_iov = (void *)argument[1], argument[2]};
    int flags = MSG_WAITALL;
    switch (number) {
    case SYS_write: break;
    case SYS_writev: message = &parts; break;
    case SYS_sendto: flags |= argument[3]; break;
    case SYS_recvfrom: flags = argument[3]; break;
    case SYS_sendmsg: message = (void *)argument[1], flags |= argument[2]; break;
    case SYS_recvmsg: message = (void *)argument[1], flags = argument[2]; break;
    default: return NULL;
    }
    for (size_t i = 0; (flags & (MSG_WAITALL | MSG_DONTWAIT)) == MSG_WAITALL && i < message->msg_iovlen; i++) {
        if (offset < message->msg_iov[i].iov_len) return (char *)message->msg_iov[i].iov_base + offset;
        offset -= message->msg_iov[i].iov_len;
    }
    return NULL;
}

/* It is if it does not block, takes one message, or has reached the stream's end. */
static bool is_short_on_any_host(int fd, bool receives) {
    int type = SOCK_STREAM, waiting_bytes = 0;
    struct pollfd ended = {fd, POLLRDHUP};
    if (OWN_CALL(SYS_fcntl, fd, F_GETFL) & O_NONBLOCK) return true;
    if (!receives) return false;
    OWN_CALL(SYS_getsockopt, fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    OWN_CALL(SYS_ppoll, &ended, 1, &(struct timespec){0}), OWN_CALL(SYS_ioctl, fd, FIONREAD, &waiting_bytes);
    return type != SOCK_STREAM || (ended.revents && !waiting_bytes);
}

unsigned pauses_before(long number, const long argument[]) {
    char *start = unfinished ? byte_at(0, number, argument) : NULL;
    if (start && atomic_compare_exchange_strong(rests + (size_t)start % SLOTS, &start, NULL)) unfinished--;
    return pauses;
}

void pauses_after(long number, const long argument[], long result, unsigned count_before) {
    char *rest = sleeper && result > 0 ? byte_at(result, number, argument) : NULL;
    if (!rest || is_short_on_any_host(argument[0], number == SYS_recvfrom || number == SYS_recvmsg)) return;
    if (!unfinished++ || count_before < pauses_before_unfinished) pauses_before_unfinished = count_before;
    rests[(size_t)rest % SLOTS] = rest;
}

bool pauses_cut_a_transfer(void) {
    if (!unfinished) return false;
    for (int i = 0; i < SLOTS; i++) rests[i] = NULL;
    unsigned count_before = pauses_before_unfinished;
    return atomic_exchange(&unfinished, 0) && (await_sleeper(), pauses != count_before);
}
