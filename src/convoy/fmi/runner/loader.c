/* A static program without libc that makes a list of system calls, and then jumps somewhere.
 *
 * script.py writes the list. It empties the process, vdso included, and fills it again: with ld.so and a first stack,
 * or with an image. So starting and restoring are one mechanism, and Python plans both. */
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "layout.h"

#define TEXT(macro) QUOTED(macro)
#define QUOTED(value) #value

long call(long number, long, long, long, long, long, long);
__asm__(".text\n"
        "call: mov %rdi,%rax; mov %rsi,%rdi; mov %rdx,%rsi; mov %rcx,%rdx; mov %r8,%r10; mov %r9,%r8\n"
        "      mov 8(%rsp),%r9; syscall; xor %r9d,%r9d; ret\n"
        ".lcomm stack,4096\n" /* the kernel's is about to be unmapped */
        ".globl _start\n"
        "_start: lea stack+4096,%rsp; and $-16,%rsp; call run\n"
        /* SIGSEGV comes here first. It goes on, with every register as it was, to the models' handler if it may. */
        ".org _start+32\n"
        "      cmpq $13,200(%rdx); je on_trap\n" /* the context's trap number: general protection */
        "      cmpq $0," TEXT(ANSWER_ADDRESS) "; je ask_guard; jmp *" TEXT(ANSWER_ADDRESS) "\n"
        ".org _start+96\n"
        "      mov $15,%eax; syscall"); /* rt_sigreturn */

static long follow(long *line) { return call(line[0], line[1], line[2], line[3], line[4], line[5], line[6]); }

/* The guard answers with some lines of a script. The instruction is then tried again. See faults.py. */
void ask_guard(int signal, void *unused, long context) {
    long *line = (long *)(ANSWER_AT + 64);
    for (long count = call(SYS_tuxcall, context, 0, 0, 0, 0, 0); count > 0; count--, line += 7) follow(line);
}

void on_trap(int signal, void *unused, long context) {
    if (!TRAP_HOOK || !TRAP_HOOK((void *)context)) ask_guard(signal, unused, context);
}

/* Each line of the script is a call's number and six arguments. The last has -1, a stack pointer and an address. */
void run(void) {
    long size = call(SYS_lseek, SCRIPT_FD, 0, SEEK_END, 0, 0, 0);
    long *line = (long *)call(SYS_mmap, SCRIPT_AT, size, PROT_READ, MAP_PRIVATE | MAP_FIXED, SCRIPT_FD, 0);
    for (line = (long *)(SCRIPT_AT + *line); line[0] >= 0; line += 7) {
        long result = follow(line);
        if (result < 0 || (line[0] == SYS_pread64 && result != line[3])) {
            long report[] = {-1, line[0], result}; /* in place of a reply's size */
            call(SYS_write, CONTROL_FD, (long)report, sizeof report, 0, 0, 0);
            call(SYS_exit_group, 1, 0, 0, 0, 0, 0);
        }
    }
    __asm__ volatile("mov %0,%%rsp; xor %%edx,%%edx; jmp *%1" : : "S"(line[1]), "a"(line[2]));
}
