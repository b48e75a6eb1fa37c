/* Notes what an open instance asks of the network. See sandbox/calls.py. */
#ifndef CONVOY_ADDRESSES_H
#define CONVOY_ADDRESSES_H

/* After a call that this process has made through libc. It notes nothing if the filter has stopped that call. */
void addresses_note_own(long number, const long argument[], long result);

#endif
