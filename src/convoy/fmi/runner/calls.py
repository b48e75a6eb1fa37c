"""The numbers of Linux's system calls on x86-64, as far as a runner's scripts and its guard name them."""

import fcntl
import mmap

from convoy.errors import ConvoyError

_TABLE = """
    read=0 write=1 open=2 close=3 stat=4 fstat=5 lstat=6 lseek=8 mmap=9 mprotect=10 munmap=11 brk=12
    rt_sigaction=13 rt_sigprocmask=14 rt_sigreturn=15 ioctl=16 pread64=17 pwrite64=18 readv=19 writev=20
    access=21 pipe=22 sched_yield=24 mremap=25 madvise=28 shmget=29 dup=32 dup2=33 nanosleep=35 alarm=37
    setitimer=38 getpid=39 sendfile=40 socket=41 sendmsg=46 clone=56 fork=57 vfork=58 execve=59 exit=60
    kill=62 uname=63 semget=64 msgget=68 fcntl=72 flock=73 fsync=74 fdatasync=75 truncate=76 ftruncate=77
    getcwd=79 chdir=80 fchdir=81 rename=82 mkdir=83 rmdir=84 creat=85 link=86 unlink=87 symlink=88 readlink=89
    chmod=90 fchmod=91 umask=95 gettimeofday=96 getrusage=98 sysinfo=99 times=100 getuid=102 getgid=104
    geteuid=107 getegid=108 sigaltstack=131 prctl=157 arch_prctl=158 afs_syscall=183 tuxcall=184
    gettid=186 time=201 futex=202
    sched_getaffinity=204 getdents64=217 set_tid_address=218 restart_syscall=219 fadvise64=221
    clock_gettime=228 clock_getres=229 clock_nanosleep=230 exit_group=231 tgkill=234 openat=257 mkdirat=258
    newfstatat=262 unlinkat=263 readlinkat=267 fchmodat=268 faccessat=269 set_robust_list=273 dup3=292
    pipe2=293 prlimit64=302 getcpu=309 seccomp=317 getrandom=318 memfd_create=319 copy_file_range=326
    statx=332 rseq=334 clone3=435 close_range=436 faccessat2=439
"""

NUMBERS = {name: int(number) for name, number in (entry.split("=") for entry in _TABLE.split())}
_NAMES = {number: name for name, number in NUMBERS.items()}

# These never leave the kernel. A descriptor was judged when it was made, and native/trouble.c sees errors.
# None tells the time: clock.c answers those before they come to the kernel.
ALLOWED = """
    read write writev fchdir readv pread64 pwrite64 lseek fsync fdatasync ftruncate
    munmap mremap brk rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack restart_syscall
    set_robust_list set_tid_address exit exit_group clock_getres nanosleep sched_yield
    getrandom sysinfo sched_getaffinity getcpu umask sendfile copy_file_range fadvise64
"""
_MAPPING_KINDS = 0x4014F  # shared or private, of huge pages, growing, or at a low address
# So with these, if an argument has one of some values under a mask.
ALLOWED_IF = {
    "mmap": (3, _MAPPING_KINDS, [mmap.MAP_PRIVATE]),
    # Not PROT_GROWSDOWN, by which ld.so makes the stack executable. That fails here, and nowhere else.
    "mprotect": (2, 0x01000000, [0]),
    "futex": (1, 0x7F, [1, 10]),  # to wake. With one thread, only the host's clock could end a wait
    "clock_nanosleep": (1, 0xFFFFFFFF, [0]),  # for a span, and not until a time
    "madvise": (2, 0xFFFFFFFF, [0, 3, 4, 14, 15]),  # MADV_DONTNEED, and hints
    "fcntl": (1, 0xFFFFFFFF, [fcntl.F_GETFD, fcntl.F_SETFD, fcntl.F_GETFL, fcntl.F_SETFL]),
    "ioctl": (1, 0xFFFFFFFF, [0x5401, 0x802C542A]),  # "is this a terminal?"
    "arch_prctl": (0, 0xFFFFFFFF, [0x1002, 0x3001]),  # ARCH_SET_FS, and a question about CET
}


class Uncontained(ConvoyError):
    """An instance was about to do what no image could hold. It names files, so is for the model's owner."""


class Unwatchable(Uncontained):
    """A runner whose purity is not watched might have gone on. See purity.py."""


def is_allowed(name: str, *arguments: int) -> bool:
    if name in ALLOWED_IF:
        index, bits, values = ALLOWED_IF[name]
        return arguments[index] & bits in values
    return name in ALLOWED.split()


def name_of(number: int) -> str:
    return _NAMES.get(number) or f"system call {number}"
