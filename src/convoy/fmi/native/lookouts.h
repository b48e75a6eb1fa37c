/* Threads beside an open model that look out for a host's trouble which no call's result shows. They change no call. */
#ifndef CONVOY_LOOKOUTS_H
#define CONVOY_LOOKOUTS_H

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>

/* False with errno set. */
static inline bool start_own_thread(void *(*live)(void *)) {
    enum { STACK_BYTES = 1 << 18 };
    pthread_t thread;
    pthread_attr_t small;
    sigset_t all, before;
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &before); /* signals are for the model's threads */
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, STACK_BYTES);
    int error = pthread_create(&thread, &small, live, NULL);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return !(errno = error);
}

/* full_disks.c */
bool disk_is_full(const char *path);
bool disks_watch(const char *paths, size_t size); /* each ends with a NUL. False with errno set */
void disks_look_before(long number, const long argument[]); /* a system call */
bool disks_take_full(int index); /* whether it is full, or was seen so since this was last asked */
void disks_count_write(long number, long result); /* after a system call through libc */
unsigned long disks_writes(void);
bool may_have_had_child(void); /* since the watch began */

/* pauses.c */
bool pauses_watch(void); /* false with errno set */
unsigned pauses_before(long number, const long argument[]); /* a system call. Gives a count for the next function */
void pauses_after(long number, const long argument[], long result, unsigned count_before);
bool pauses_cut_a_transfer(void); /* since this was last asked, and the model has not gone on with the rest */

#endif
