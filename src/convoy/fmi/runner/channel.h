/* A runner's socket to its worker. A message is its size, with any descriptors, and then its bytes. */
#ifndef CONVOY_CHANNEL_H
#define CONVOY_CHANNEL_H

#include "../native/call.h"
#include "layout.h"

size_t await_command(int fds[MOST_FDS]); /* gives its size. Both end the process if the worker has gone */
void send_reply(const void *reply, size_t size);

#endif
