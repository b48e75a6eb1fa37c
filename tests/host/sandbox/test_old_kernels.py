"""Linux 5.0 to 5.4 has seccomp's notifications, but cannot let a call go on; see seccomp_unotify(2)."""

from support import refusing
from support.lab import Y

NO_GOING_ON = r"""
#include <errno.h>
#include <sys/syscall.h>
long syscall(long, ...);
int ioctl(int fd, unsigned long request, unsigned *words) {
    if ((unsigned)request == 0xC0182101 && words[5]) return errno = EINVAL, -1;
    return syscall(SYS_ioctl, fd, request, words);
}
"""
BINDS = """struct sockaddr_in any = {AF_INET, 0, htonl(INADDR_LOOPBACK)};
    R[2] = !bind(socket(AF_INET, SOCK_STREAM, 0), (void *)&any, sizeof any);"""


def test_a_model_with_a_socket_runs_there_unconfined(lab):  # bug 2056
    lab.fmu("m", [Y], top="#include <arpa/inet.h>", leave=BINDS)
    lab.compile(NO_GOING_ON, "old.so")
    lab.prefix = [*refusing.prefix("mount_setattr"), "env", f"LD_PRELOAD={lab.folder}/build/old.so"]
    lab.up(more="defaults.unconfined = true")
    assert lab.run({"a": "m"})["a.y"][-1] == 1
