/* Starts a thread of Convoy's beside an open model. It takes none of the model's signals. */
#ifndef CONVOY_OWN_THREAD_H
#define CONVOY_OWN_THREAD_H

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

#endif
