/* Keeps a host's trouble from reaching a model as the answer to a call. See sandbox/trouble.py. */
#ifndef CONVOY_TROUBLE_H
#define CONVOY_TROUBLE_H

#include <stdbool.h>
#include <sys/types.h>

/* libc_calls.c. For good, while no other thread is at work. `instance` is the process to end; in a runner it is 0.
 * False if libc cannot be changed, with errno set. */
bool trouble_watch(pid_t instance);

/* trouble.c */
void trouble_begin(pid_t instance);
void trouble_excuse(bool is_excused); /* the thread that began the watch, while it runs no model */
_Noreturn void trouble_end(int error); /* ends the instance, by the signal that stands for that error */
long trouble_call(long number, long a, long b, long c, long d, long e, long f); /* gives an error as the kernel does */

#ifdef __x86_64__
static inline long kernel_call(long number, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    /* A mark must not stay in its register, where a later call would show it. */
    __asm__ volatile("syscall; xor %%r9d,%%r9d" : "+a"(number), "+r"(r9) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8)
                     : "rcx", "r11", "cc", "memory");
    return number;
}
#else
#define kernel_call syscall
#endif

#endif
