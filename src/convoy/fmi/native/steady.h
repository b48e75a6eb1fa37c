/* The calls that calls.py watches, for a model's libraries to use in place of libc's.
 *
 * Until its watcher has received such a call, a signal whose handler lacks SA_RESTART ends it with EINTR, though
 * nothing has been done. To repeat it then is as if the signal had come just before it.
 *
 * A run's datagrams are not watched, as that would take too long. These calls tell the watcher where they go.
 */
#ifndef CONVOY_STEADY_H
#define CONVOY_STEADY_H

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/ipc.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static int (*plain_bind)(int, const struct sockaddr *, socklen_t);
static int (*plain_connect)(int, const struct sockaddr *, socklen_t);
static ssize_t (*plain_sendto)(int, const void *, size_t, int, const struct sockaddr *, socklen_t);
static ssize_t (*plain_sendmsg)(int, const struct msghdr *, int);
static int (*plain_shmget)(key_t, size_t, int);
static int (*plain_shmctl)(int, int, struct shmid_ds *);
static int (*plain_semget)(key_t, int, int);
static int (*plain_msgget)(key_t, int);

/* Linux itself interrupts one that waits for a TCP peer, and a model may rely on that for a timeout. */
static bool must_repeat(int fd) {
    if (errno != EINTR) return false;
    struct tcp_info info;
    bool waited = !(fcntl(fd, F_GETFL) & O_NONBLOCK) &&
                  !getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) &&
                  info.tcpi_state != TCP_CLOSE;
    errno = EINTR;
    return !waited;
}

static int steady_bind(int fd, const struct sockaddr *at, socklen_t size) {
    int result;
    while ((result = plain_bind(fd, at, size)) < 0 && errno == EINTR) {}
    return result;
}

static int steady_connect(int fd, const struct sockaddr *to, socklen_t size) {
    int result;
    while ((result = plain_connect(fd, to, size)) < 0 && must_repeat(fd)) {}
    return result;
}

/* By a `connect` of no socket, which is watched and then fails. It is repeated for an address every 17 ms. */
static void give_notice(const struct sockaddr *to, socklen_t size) {
    static _Atomic uint64_t given[64];
    if (!to || size > sizeof(struct sockaddr_storage)) return;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    uint64_t hash = 0xcbf29ce484222325;
    socklen_t counted = size > 8 && to->sa_family == AF_INET ? 8 : size; /* the rest is padding */
    for (socklen_t i = 0; i < counted; i++) hash = (hash ^ ((const unsigned char *)to)[i]) * 0x100000001b3;
    uint64_t key = hash + ((uint64_t)now.tv_sec << 6 | (uint64_t)now.tv_nsec >> 24);
    if (given[hash % 64] == key) return;
    int before = errno;
    while (plain_connect(-1, to, size) < 0 && errno == EINTR) {}
    errno = before;
    given[hash % 64] = key;
}

static ssize_t steady_sendto(int fd, const void *data, size_t count, int flags, const struct sockaddr *to, socklen_t size) {
    ssize_t result;
    give_notice(to, size);
    while ((result = plain_sendto(fd, data, count, flags, to, size)) < 0 && to && must_repeat(fd)) {}
    return result;
}

static ssize_t steady_sendmsg(int fd, const struct msghdr *message, int flags) {
    ssize_t result;
    const struct sockaddr *to = message ? message->msg_name : NULL;
    if (to) give_notice(to, message->msg_namelen);
    while ((result = plain_sendmsg(fd, message, flags)) < 0 && to && must_repeat(fd)) {}
    return result;
}

static int steady_shmget(key_t key, size_t size, int flags) { return TEMP_FAILURE_RETRY(plain_shmget(key, size, flags)); }
static int steady_semget(key_t key, int count, int flags) { return TEMP_FAILURE_RETRY(plain_semget(key, count, flags)); }
static int steady_msgget(key_t key, int flags) { return TEMP_FAILURE_RETRY(plain_msgget(key, flags)); }

/* The kernel names the watcher as the creator of what keys.py has made. A `shmget` of this size asks the watcher,
 * which gives 0 for a segment that it has not made. Where keys are not watched, the call fails. */
static int steady_shmctl(int id, int command, struct shmid_ds *about) {
    int result = plain_shmctl(id, command, about), before = errno;
    bool is_shown = result >= 0 && (command == IPC_STAT || command == SHM_STAT || command == SHM_STAT_ANY);
    if (command != IPC_STAT) id = result; /* the others take an index */
    int creator = is_shown ? steady_shmget((key_t)(id + 1u), 0xC0DEC0DE00000000, 0) : -1;
    if (creator > 0) about->shm_cpid = creator;
    errno = before;
    return result;
}

#endif
