#define _GNU_SOURCE
#include "channel.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "../native/own_call.h"

void send_reply(const void *reply, size_t size) {
    struct iovec parts[] = {{&size, sizeof size}, {(void *)reply, size}};
    ssize_t sent = TEMP_FAILURE_RETRY(writev(CONTROL_FD, parts, 2)) - (ssize_t)sizeof size, more = 0;
    while (sent >= 0 && more >= 0 && (size_t)sent < size)
        sent += more = TEMP_FAILURE_RETRY(write(CONTROL_FD, (char *)reply + sent, size - sent));
    if (sent < 0 || more < 0) _exit(1);
}

size_t await_command(int fds[MOST_FDS]) {
    size_t size;
    union { struct cmsghdr head; char room[CMSG_SPACE(MOST_FDS * sizeof(int))]; } control;
    struct msghdr message = {.msg_iov = &(struct iovec){&size, sizeof size}, .msg_iovlen = 1,
                             .msg_control = &control, .msg_controllen = sizeof control};
    if (TEMP_FAILURE_RETRY(OWN_CALL(SYS_recvmsg, CONTROL_FD, &message, MSG_WAITALL)) != sizeof size) _exit(0);
    if (message.msg_controllen) memcpy(fds, CMSG_DATA(&control.head), control.head.cmsg_len - CMSG_LEN(0));
    for (int i = 0, low; i < MOST_FDS && (low = fds[i]) >= 0; i++) /* the low numbers are the models' */
        fds[i] = OWN_CALL(SYS_fcntl, low, F_DUPFD, PROGRAM_FD + 1), close(low);
    return size;
}
