/* The calls that calls.py watches, for a model's libraries to use in place of libc's.
 *
 * Until its watcher has received such a call, a signal whose handler lacks SA_RESTART ends it with EINTR, though
 * nothing has been done. To repeat it then is as if the signal had come just before it.
 */
#ifndef CONVOY_STEADY_H
#define CONVOY_STEADY_H

#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <sys/socket.h>

static int (*plain_bind)(int, const struct sockaddr *, socklen_t);
static int (*plain_connect)(int, const struct sockaddr *, socklen_t);
static ssize_t (*plain_sendto)(int, const void *, size_t, int, const struct sockaddr *, socklen_t);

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

static ssize_t steady_sendto(int fd, const void *data, size_t count, int flags, const struct sockaddr *to, socklen_t size) {
    ssize_t result;
    while ((result = plain_sendto(fd, data, count, flags, to, size)) < 0 && to && must_repeat(fd)) {}
    return result;
}

#endif
