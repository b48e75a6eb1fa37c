/* The process in which a contained group lives. It obeys the commands of its worker; process.py is that end.
 *
 * Between two commands, all its state is in global variables and on the heap. Its own stack and its messages lie apart
 * (layout.h), so neither an image nor a model sees them, and a restored process simply begins to serve again.
 */
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <fcntl.h>
#include <locale.h>
#include <malloc.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <unistd.h>

#include "../native/call.h"
#include "../native/loader.h"
#include "../native/own_call.h"
#include "../native/own_names.h"
#include "../native/scout.h"
#include "../native/trouble.h"
#include "channel.h"
#include "clock.h"

enum { STACK_BYTES = 8 << 20, WIPED_BYTES = 6 << 20, KEPT_BUFFER_BYTES = 256 << 10, SIGNALS = 64, SIGNAL_SET_BYTES = 8 };

static Loop loop;

/* Changes the size of a buffer that begins at a fixed address. */
static bool resize(char *start, size_t *size, size_t wanted) {
    wanted = (wanted + KEPT_BUFFER_BYTES - 1) & -(size_t)KEPT_BUFFER_BYTES;
    if (wanted > REPLY_AT - COMMAND_AT) return false;
    if (wanted < *size) munmap(start + wanted, *size - wanted);
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (wanted > *size && mmap(start + *size, wanted - *size, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) return false;
    *size = wanted;
    return true;
}

static bool make_room(Call *call, size_t least_bytes) { return resize(call->reply, &call->room_bytes, least_bytes); }

/* What only the kernel knows of this process. See `_KERNEL` in image.py. */
static void tell_kernel_state(void) {
    struct {
        long heap_end, thread_block, robust_list[2], blocked, signal_stack[3], actions[SIGNALS][4];
    } state = {syscall(SYS_brk, 0)};
    OWN_CALL(SYS_arch_prctl, ARCH_GET_FS, &state.thread_block);
    OWN_CALL(SYS_get_robust_list, 0, state.robust_list, state.robust_list + 1);
    OWN_CALL(SYS_rt_sigprocmask, SIG_BLOCK, 0, &state.blocked, SIGNAL_SET_BYTES);
    OWN_CALL(SYS_sigaltstack, 0, state.signal_stack);
    for (int i = 0; i < SIGNALS; i++) OWN_CALL(SYS_rt_sigaction, i + 1, 0, state.actions[i], SIGNAL_SET_BYTES);
    send_reply(&state, sizeof state);
}

static bool obey_there(void *call) { return obey(call), true; }

/* What loading has left on the models' stack, such as the numbers of inodes, differs between instances. */
static void obey_before_step_1(Call *call) {
    call_on_stack(call, obey_there, models_stack);
    if (loop.phase == STEPPING) madvise(models_stack - WIPED_BYTES, WIPED_BYTES, MADV_DONTNEED);
}

static void resume(void);

static bool serve(void *unused) {
    size_t command_room = 0, reply_room = 0, row_room = 0;
    send_reply(&(void (*)(void)){resume}, sizeof(void *));
    for (;;) {
        Call call = {&loop, (char *)COMMAND_AT, .fds = {-1, -1, -1}, .reply = (char *)REPLY_AT, .make_room = make_room};
        size_t size = await_command(call.fds);
        if (!size) { /* an empty command asks for this */
            tell_kernel_state();
            continue;
        }
        if (!resize((char *)COMMAND_AT, &command_room, size) || !read_all(CONTROL_FD, (char *)COMMAND_AT, size)) _exit(1);
        if (!resize((char *)ROW_AT, &row_room, loop.input_cells * sizeof(Cell))) _exit(1);
        call.end = call.next + size, call.room_bytes = reply_room;
        if (loop.phase == STEPPING) obey(&call); /* each step goes to the models' stack by itself */
        else obey_before_step_1(&call);
        if (loop.failure.kind || loop.phase == CLOSED) fflush(stdout);
        /* A model may have learnt that the disk is full. If it is watched, the guard hears this call; see purity.py. */
        if (ferror_unlocked(stdout) || ferror_unlocked(stderr)) lseek(STDOUT_FILENO, 0, SEEK_CUR);
        for (int i = 0; i < MOST_FDS && call.fds[i] >= 0; i++) OWN_CALL(SYS_close, call.fds[i]);
        send_reply(call.reply, call.reply_bytes);
        reply_room = call.room_bytes;
        resize(call.reply, &reply_room, 1), resize((char *)COMMAND_AT, &command_room, 1);
    }
}

/* The loader jumps here once an image is in place. */
static void resume(void) {
    TRAP_HOOK = clock_answer_trap;
    munmap((void *)SCRIPT_AT, COMMAND_AT - SCRIPT_AT);
    if (resize((char *)STACK_AT, &(size_t){0}, STACK_BYTES)) call_on_stack(NULL, serve, (char *)STACK_AT + STACK_BYTES);
    _exit(1);
}

/* A unit that has this process to itself gets its stack, libc's heap and the kernel's mappings. So far, where each of those goes on
 * depends on the host's variables and its locale. */
static void fix_layout(void) {
    enum { HEAPS_GRAIN_BYTES = 256 << 10, LEAST_BLOCK_BYTES = 32 };
    models_stack = (char *)((uintptr_t)__builtin_frame_address(0) & -(uintptr_t)HUGE_PAGE_BYTES) - SMALL_PAGE_BYTES;
    fill_libcs_gaps();
    uintptr_t next = (uintptr_t)malloc(1) + LEAST_BLOCK_BYTES;
    void *volatile rest = malloc(roundup(next + LEAST_BLOCK_BYTES, HEAPS_GRAIN_BYTES) - next - sizeof(size_t));
    malloc_trim(0);
    plots_begin();
    if (!rest || !loop_heap_new()) _exit(1);
}

/* The arguments are the patterns of own_names_except. */
int main(int count, char **arguments) {
    own_names_except(arguments[1], arguments[2]); /* first, or what its patterns allocate would depend on the locale */
    setlocale(LC_CTYPE, ""); /* as Python has, where the same model runs without images */
    loader_prepare();
    if (!trouble_watch(0)) _exit(1);
    scouts_are_siblings = true;
    places_follow();
    fix_layout();
    resume();
}
