/* The runner under Wine. Linux preloads it, and starter.c calls it once Wine is up. process.py is the other end. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>

#include "../native/abi.h"
#include "../native/brought.h"
#include "../native/loader.h"
#include "../native/own_names.h"
#include "../native/scout.h"
#include "../runner/channel.h"

Windows windows;

void *loader_load(const char *library) { return windows.dlopen(library); }

/* Windows binds each import to the library that it names, so there is nothing to check or put right. */
void brought_check(const char *library) {}
void own_names_follow_up(void) {}

static bool make_room(Call *call, size_t size) {
    char *larger = realloc(call->reply, size);
    if (larger) call->reply = larger, call->room_bytes = size;
    return larger;
}

static WINDOWS_CALL void serve(const Windows *given) {
    static Loop loop;
    windows = *given;
    scouts_are_siblings = true;
    unsetenv("LD_PRELOAD");
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    fcntl(CONTROL_FD, F_SETFD, FD_CLOEXEC);
    char *command = NULL;
    for (Call call = {0};;) {
        send_reply(call.reply, call.reply_bytes); /* the first is empty */
        call = (Call){&loop, .fds = {-1, -1, -1}, .reply = call.reply, .room_bytes = call.room_bytes, .make_room = make_room};
        size_t size = await_command(call.fds);
        if (!(command = realloc(command, size)) || !read_all(CONTROL_FD, command, size)) _exit(1);
        call.next = command, call.end = command + size;
        obey(&call);
        for (int i = 0; i < MOST_FDS && call.fds[i] >= 0; i++) close(call.fds[i]);
    }
}

__attribute__((constructor)) static void tell_entry(void) {
    char address[32];
    snprintf(address, sizeof address, "%p", (Entry *)serve);
    setenv(ENTRY_VARIABLE, address, true);
}
